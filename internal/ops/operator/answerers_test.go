package operator

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
)

func TestAReportDoesNotStandInForALearnerThatHasAnswered(t *testing.T) {
	answering := Node{Name: "branch-1", Status: &tallyv1.NodeStatus{}}
	reported, diallingOut := Node{Name: "branch-1", State: Reported}, Node{Name: "branch-2", State: Reported}
	heard := answerers{}
	testkit.Must(t, heard.check([]Node{answering, diallingOut}))
	if heard.check([]Node{reported, diallingOut}) == nil {
		t.Error("a survey without its answer passes")
	}
	testkit.Must(t, heard.check([]Node{answering, diallingOut}))
}
