package packet

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const testStep = 1460

// tcpFrame is an offloaded frame of full packets, with sequence number 0 and a FIN.
func tcpFrame(t *testing.T, packets int) *frame {
	data := make([]byte, ipStart+40+packets*testStep)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[ipStart+40:])
	data[offloadKind] = unix.VIRTIO_NET_HDR_GSO_TCPV4
	binary.NativeEndian.PutUint16(data[offloadSize:], testStep)
	be.PutUint16(data[ipStart+20:], 7)
	data[ipStart], data[ipStart+9] = 0x45, unix.IPPROTO_TCP
	data[ipStart+32], data[ipStart+33] = 5<<4, tcpFIN
	f, ok := parseFrame(data)
	if !ok || f.packets != packets {
		t.Fatalf("parsed %d packets of %d", f.packets, packets)
	}
	return &f
}

func testLine(link Link) *line {
	l := newLine(1, 0)
	l.link = link
	return l
}

func TestCutMendsTheHeaders(t *testing.T) {
	f := tcpFrame(t, 10)
	for _, run := range [][2]int{{0, 3}, {4, 5}, {6, 10}} {
		first, end := run[0], run[1]
		room := make([]byte, f.cutSize(first, end))
		f.cut(room, first, end)
		ip, tcp, body := room[ipStart:], room[ipStart+20:], room[ipStart+40:]
		if int(be.Uint16(ip[2:])) != len(ip) || onesSum(ip[:20], 0) != 0xffff {
			t.Errorf("%v has a bad IP header", run)
		}
		if int(be.Uint32(tcp[4:])) != first*testStep || (tcp[13]&tcpFIN != 0) != (end == 10) {
			t.Errorf("%v has a bad TCP header", run)
		}
		if !bytes.Equal(body, f.data[ipStart+40:][first*testStep:end*testStep]) {
			t.Errorf("%v has the wrong payload", run)
		}
	}
}

func TestLossIsForEachPacket(t *testing.T) {
	for _, burst := range []float64{1, 5} {
		l, f := testLine(Link{Loss: 0.01, Burst: burst}), tcpFrame(t, 40)
		const frames = 50_000
		var arrived, holes, next int
		for i := range frames {
			for _, r := range l.carry(nil, f, 0) {
				if i*40+r.first != next {
					holes++
				}
				arrived, next = arrived+r.end-r.first, i*40+r.end
			}
		}
		lost := float64(frames*40 - arrived)
		if share, length := lost/frames/40, lost/float64(holes); math.Abs(share/0.01-1) > 0.05 || math.Abs(length/burst-1) > 0.05 {
			t.Errorf("with bursts of %v, %v was lost in bursts of %v", burst, share, length)
		}
	}
}

func TestJitterKeepsOrder(t *testing.T) {
	link := Link{Delay: 6 * time.Millisecond, Jitter: time.Millisecond}
	l, f := testLine(link), tcpFrame(t, 2)
	var last time.Duration
	for sent := time.Duration(0); sent < time.Second; sent += 100 * time.Microsecond {
		due := l.carry(nil, f, sent)[0].at
		if due < last || due < sent+link.Delay || due > sent+link.Delay+link.Jitter {
			t.Fatalf("sent at %v and due at %v, after one due at %v", sent, due, last)
		}
		last = due
	}
}

func TestLinksShareACapThatPacesAndBoundsItsQueue(t *testing.T) {
	// A packet of 1,500 bytes takes a millisecond. One is being sent while ten wait.
	link := Link{Uplink: &Cap{Mbit: 12, Queue: 10 * time.Millisecond}}
	runs := append(testLine(link).carry(nil, tcpFrame(t, 4), 0), testLine(link).carry(nil, tcpFrame(t, 40), 0)...)
	for i, r := range runs {
		if r.end != r.first+1 || r.at != time.Duration(i+1)*time.Millisecond {
			t.Errorf("run %d is %+v", i, r)
		}
	}
	if len(runs) != 11 {
		t.Errorf("%d packets passed, not 11", len(runs))
	}
}
