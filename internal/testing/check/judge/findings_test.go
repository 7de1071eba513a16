package judge

import (
	"testing"

	"tally/internal/testing/check/record"
)

func TestASearchWithNoDateMustFindADatedBooking(t *testing.T) {
	for answer, violations := range map[string]int{"booked": 0, "not_booked": 1, "unknown": 1} {
		s := load(t)
		c := s.last(record.FindReference, func(c *record.Call) bool { return c.Answer.Status == "booked" && c.Request.Reference.Date != "" })
		c.Request.Reference.Date, c.Answer.Status = "", answer
		var v Verdict
		if s.facts().findings(&v); v.Violations != violations {
			t.Errorf("%q gets %+v", answer, v)
		}
	}
}
