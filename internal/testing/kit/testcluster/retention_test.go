package testcluster_test

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func TestSaveOutlastsAStallOfMoreThanTheHorizon(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Horizon: time.Second})
	user, before := c.Client("admin"), time.Now().UnixMilli()
	late, tries := client.Command{Opaque: true, Data: []byte("late")}, uint64(0)
	c.Await(func() error {
		var distinct [10]byte
		tries++
		binary.BigEndian.PutUint64(distinct[2:], tries)
		late.ID = verify.NewID(before, distinct)
		if _, err := user.Submit(c.Context(), late); !errors.Is(err, client.ErrExpired) {
			return errors.Join(errors.New("ids of that age are not refused yet"), err)
		}
		return nil
	})
	stalled := late.ID
	if receipt := c.Save(&late); late.ID == stalled || receipt.ID != late.ID {
		t.Fatalf("the receipt is for %v, and the command now has %v", receipt.ID, late.ID)
	}
}
