package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// slowDisk writes a byte in a set time.
type slowDisk struct {
	disk.FS
	perByte time.Duration
}

type slowFile struct {
	disk.File
	perByte time.Duration
}

func (d slowDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	return slowFile{f, d.perByte}, err
}

func (f slowFile) WriteOut(_, length int64) { time.Sleep(time.Duration(length) * f.perByte) }

func TestASnapshotLeavesMostOfASlowDiskToTheLog(t *testing.T) {
	const size, perByte, rate = 8 << 20, 30 * time.Nanosecond, 64 << 20
	for _, c := range []struct {
		perByte time.Duration
		rate    int64
		want    time.Duration
	}{
		{time.Nanosecond, rate, time.Second * size / rate},
		{perByte, rate, diskShare * size * perByte},
		{perByte, AtOnce, size * perByte},
	} {
		synctest.Test(t, func(t *testing.T) {
			state, began := machine.Bytes(make([]byte, size)), time.Now()
			folder := logtest.Must(OpenFolder(slowDisk{FS: disk.NewMem(), perByte: c.perByte}, "/data"))
			logtest.Must(folder.Take(t.Context(), NewManifest(verify.Frontier{}, verify.Frontier{}, state), state, c.rate))
			if took := time.Since(began); took != c.want {
				t.Errorf("at %v a byte and a rate of %d it took %v, want %v", c.perByte, c.rate, took, c.want)
			}
		})
	}
}
