package doctest

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testprogram"
)

var branches = flag.Int("branches", 3, "how many learners TestEnrolmentWorksAsWritten enrols")

func TestEnrolmentWorksAsWritten(t *testing.T) {
	t.Parallel()
	testprogram.Find(t, "curl")
	checks, err := os.ReadFile("testdata/enrolment.sh")
	testkit.Must(t, err)
	first, page := blocksOf(t, "docs/runbooks.md"), blocksOf(t, "docs/enrolment.md")
	first = slices.DeleteFunc(slices.Clone(first), func(b block) bool { return b.section != first[0].section })
	var hosts []string
	for i := range *branches {
		hosts = append(hosts, fmt.Sprintf("branch-%d.example", i+1))
	}
	page[1].text = regexp.MustCompile(`branches=\(.*\)`).ReplaceAllString(page[1].text, "branches=("+strings.Join(hosts, " ")+")")
	page[0].text += string(checks)
	revoke := &page[len(page)-1].text
	*revoke = "watch_for_refusals\n" + *revoke + "await_refusals\n"
	for i := range page {
		page[i].text = fmt.Sprintf("echo \"%s, at $SECONDS s\"\n%s", page[i].section, page[i].text)
	}
	followRunbooks(t, append(first, page...), "")
}
