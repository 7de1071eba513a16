package operator

import "testing"

func TestAVoterOnItsNotarysHostRaisesAnAlarm(t *testing.T) {
	for address, alarms := range map[string]int{"fra.example:7400": 0, "fra-2.example:7410": 1} {
		c := Cluster{Voters: []Node{{Name: "a", Address: address}}, Notaries: []Node{{Name: "a-notary", Address: "fra-2.example:7400", NotaryOf: "a"}}}
		if c.checkNotaries(); len(c.Alarms) != alarms || alarms > 0 && c.Alarms[0].Code != "notary_on_voters_host" {
			t.Errorf("at %s: %v", address, c.Alarms)
		}
	}
}
