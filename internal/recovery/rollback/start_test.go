package rollback

import (
	"reflect"
	"slices"
	"testing"

	"tally/internal/notary"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAssess(t *testing.T) {
	log := logtest.New("assess")
	retired := log.History().Membership().Seats[0].Key
	log.Readmit(0)
	key := log.History().Membership().Seats[0].Key
	mark := &Mark{Key: key, Write: Write{7, 100}, Floor: Write{7, 100}}
	stray, first := &Mark{Key: verify.PublicKey{9}, Write: Write{9, 5}, Floor: mark.Floor}, FirstMark(key)
	for name, c := range map[string]struct {
		mark    *Mark
		stamp   Stamp
		keys    []verify.PublicKey
		damaged bool
		want    Cause
		lost    bool
	}{
		"restart":                                 {mark, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, "", false},
		"crash between sync and mark":             {mark, Stamp{Write: Write{7, 103}}, []verify.PublicKey{key}, false, "", false},
		"crash before a start's first mark":       {mark, Stamp{Write: Write{8, 1}, From: mark.Write}, []verify.PublicKey{key}, false, "", false},
		"one sync short":                          {mark, Stamp{Write: Write{7, 99}}, []verify.PublicKey{key}, false, CauseRollback, true},
		"a longer run of another process":         {mark, Stamp{Write: Write{6, 500}}, []verify.PublicKey{key}, false, CauseRollback, true},
		"a loss that a crash interrupted":         {&Mark{Floor: mark.Floor}, Stamp{}, []verify.PublicKey{key}, false, CauseRollback, true},
		"back from an empty mount":                {stray, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, CauseStray, false},
		"the same after a reboot":                 {&Mark{Key: stray.Key, Write: stray.Write, Floor: Write{}}, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, CauseStray, false},
		"an old copy after an empty mount":        {stray, Stamp{Write: Write{7, 99}}, []verify.PublicKey{key}, false, CauseRollback, true},
		"a first mark":                            {&first, Stamp{}, []verify.PublicKey{key}, false, "", false},
		"a first mark, and a folder that has run": {&first, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, CauseStray, false},
		"reboot":       {nil, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, false, CauseNoMark, false},
		"restore":      {mark, Stamp{}, nil, false, CauseNoKeys, true},
		"damage":       {mark, Stamp{Write: Write{7, 100}}, []verify.PublicKey{key}, true, CauseDamaged, true},
		"replaced key": {&Mark{Key: retired, Write: mark.Write, Floor: mark.Floor}, Stamp{Write: Write{7, 100}}, []verify.PublicKey{retired}, false, CauseReplaced, false},
	} {
		got := Assess(c.mark, c.stamp, c.keys, c.damaged, log.History())
		if got.Cause != c.want || got.Lost != c.lost || (got.Key == key) != (c.want == "") {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func keysToKeep(keys []verify.PublicKey, history *verify.History) []verify.PublicKey {
	var ring Ring
	for _, key := range keys {
		ring = append(ring, Key{Public: key})
	}
	return ring.Kept(history).Public()
}

func TestAKeyIsErasedOnlyOnceALaterOneIsListed(t *testing.T) {
	log := logtest.New("keys")
	first, void, pending := log.History().Membership().Seats[0].Key, verify.PublicKey{1}, verify.PublicKey{2}
	if keys := []verify.PublicKey{first, void, pending}; !slices.Equal(keysToKeep(keys, log.History()), keys) {
		t.Error("a key was erased while the first is listed")
	}
	log.Readmit(0)
	second := log.History().Membership().Seats[0].Key
	if got := keysToKeep([]verify.PublicKey{first, void, second, pending}, log.History()); !slices.Equal(got, []verify.PublicKey{second, pending}) {
		t.Errorf("kept %v", got)
	}
	if got := keysToKeep([]verify.PublicKey{first, pending}, log.History()); !slices.Equal(got, []verify.PublicKey{pending}) {
		t.Errorf("a rolled-back disk kept %v", got)
	}
}

// Two copies from before an upgrade could come back with their marks, which nothing bound to a boot or a file.
func TestAMarkOfVersion1IsNoMark(t *testing.T) {
	old := Mark{Key: verify.PublicKey{1}, Write: Write{7, 100}}.Encode()
	old[0] = 1
	if got := ParseMark(old[:len(old)-16]); got != nil {
		t.Errorf("it reads as %+v", got)
	}
}

func TestADiskAwayFromHomeIsKnown(t *testing.T) {
	home, ran := Home{Host: [32]byte{1}, Boot: [32]byte{2}, Place: [32]byte{3}}, true
	for name, c := range map[string]struct {
		here     Home
		recorded *Home
		hasRun   bool
		want     bool
	}{
		"a restart":                   {home, &home, ran, false},
		"a reboot":                    {Home{Host: home.Host}, &home, ran, false},
		"another host":                {Home{Boot: [32]byte{4}}, &home, ran, true},
		"another mark in one boot":    {Home{Host: home.Host, Boot: home.Boot}, &home, ran, true},
		"a first mark, left unused":   {Home{Host: home.Host, Boot: home.Boot}, &home, false, true},
		"no record":                   {home, nil, ran, true},
		"a folder that has never run": {home, nil, false, false},
	} {
		if got := c.here.Differs(c.recorded, c.hasRun); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAStartTakesItsNotarysVerdict(t *testing.T) {
	kept, rebooted, damaged := Standing{Key: verify.PublicKey{1}, NextKey: verify.PublicKey{2}}, Standing{Cause: CauseNoMark}, Standing{Cause: CauseDamaged, Lost: true}
	for _, c := range []struct {
		found   Standing
		verdict notary.Verdict
		want    Standing
	}{
		{kept, notary.Recorded, kept}, {rebooted, notary.Recorded, rebooted}, {damaged, notary.Recorded, damaged},
		{kept, notary.Stale, Standing{Cause: CauseStale, Lost: true}}, {rebooted, notary.Stale, Standing{Cause: CauseStale, Lost: true}}, {damaged, notary.Stale, damaged},
		{kept, notary.Unknown, Standing{Cause: CauseNewNotary, GivenUp: kept.Key}}, {rebooted, notary.Unknown, rebooted}, {damaged, notary.Unknown, damaged},
	} {
		if got := c.found.WithVerdict(c.verdict, []verify.PublicKey{{3}}); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%+v and verdict %d give %+v", c.found, c.verdict, got)
		}
	}
	if got := kept.WithVerdict(notary.Recorded, []verify.PublicKey{kept.Key}); got.Cause != CauseNewNotary || got.Key == kept.Key {
		t.Errorf("a key that is bound to another record than the one that was asked gives %+v", got)
	}
}
