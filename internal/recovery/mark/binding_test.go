package mark

import (
	"maps"
	"testing"
	"testing/fstest"
)

func TestAnotherBootIsAnotherHostUnlessSomethingNamesTheMachine(t *testing.T) {
	for name, c := range map[string]struct {
		files fstest.MapFS
		named bool
	}{
		"only what an image can carry": {fstest.MapFS{"etc/machine-id": {Data: []byte("image")}}, false},
		"a virtual card":               {fstest.MapFS{"sys/class/net/eth0/address": {Data: []byte("02:42")}}, false},
		"an empty file of the host's":  {fstest.MapFS{hostFile: {Data: []byte("\n")}}, false},
		"a physical card":              {fstest.MapFS{"sys/class/net/eth0/address": {Data: []byte("3c:ec")}, "sys/class/net/eth0/device": {}}, true},
		"a file of the host's":         {fstest.MapFS{hostFile: {Data: []byte("rack 7")}}, true},
	} {
		booted := func(id string) Digest {
			root := fstest.MapFS{"proc/sys/kernel/hostname": {Data: []byte("tally-a")}, "proc/sys/kernel/random/boot_id": {Data: []byte(id)}}
			maps.Copy(root, c.files)
			return hostIn(root)
		}
		if same := booted("first") == booted("second"); same != c.named {
			t.Errorf("with %s, two boots are one host: %v", name, same)
		}
	}
}
