package logqueue

import (
	"bufio"
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"
)

func TestAStalledReaderCostsLinesAndIsToldSo(t *testing.T) {
	reader, writer := io.Pipe()
	logger, queue := Start(slog.New(slog.NewTextHandler(writer, nil)))
	defer queue.Close()
	names := []string{"before"}
	for range 2 * capacity {
		logger.With("node", "a").Info("busy", "names", names)
	}
	names[0] = "after"
	if queue.Dropped() == 0 {
		t.Fatal("nothing was dropped")
	}
	for lines := bufio.NewScanner(reader); lines.Scan() && !strings.Contains(lines.Text(), "were dropped"); {
		if !strings.Contains(lines.Text(), "node=a names=[before]") {
			t.Fatalf("got %s", lines.Text())
		}
	}
}

func TestAProcessCanExitPastAStalledReader(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	logger, queue := Start(slog.New(slog.NewTextHandler(writer, nil)))
	logger.Info("last words")
	queue.Close()
	_, err := Impatient(writer).Write([]byte("the error"))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
}
