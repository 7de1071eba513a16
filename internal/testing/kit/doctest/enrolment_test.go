package doctest

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var branches = flag.Int("branches", 3, "how many learners TestEnrolmentWorksAsWritten enrols")

// underLoad submits until the script ends, and lets no command fail.
const underLoad = `
export GOMAXPROCS=1 # or hundreds of learners on one machine would spend it on idle threads
touch loading
while [[ -e loading ]]; do tally bench --duration 1s --rate 200 --size 100 --connection admin; done &
load=$!
copy_programs=$(declare -f scp)
eval "real_$copy_programs"
scp() { [[ $1 == tally || $1 == deploy/* ]] && real_scp "$@"; }
`

// checks replaces the runbooks' own. Every node must refuse the revoked one, and use the second issuing CA.
const checks = `
revoked=$(date +%s%N)
until tally status --json >status.json; ! grep -q ca_files_differ status.json; do :; done
echo "status saw every node with the revocation after $((($(date +%s%N) - revoked) / 1000000)) ms"
for node in "${host[@]}" "${branches[@]:1}"; do
  until { tally health "$node:7400" --config "$HOSTS/${branches[0]}/var/lib/tally" --live 2>&1 || true; } | grep -q 'refused this credential\|is revoked'; do sleep 0.1; done
done
test "$(tally credentials holders | grep -c 'learner  *enrolled .* 2  ')" = $((${#branches[@]} - 1))
rm loading
wait $load
at_the_end() { :; }
`

func TestEnrolmentWorksAsWritten(t *testing.T) {
	t.Parallel()
	first, page := blocksOf(t, "docs/runbooks.md"), blocksOf(t, "docs/enrolment.md")
	first = slices.DeleteFunc(slices.Clone(first), func(b block) bool { return b.section != first[0].section })
	var hosts []string
	for i := range *branches {
		hosts = append(hosts, fmt.Sprintf("branch-%d.example", i+1))
	}
	page[1].text = regexp.MustCompile(`branches=\(.*\)`).ReplaceAllString(page[1].text, "branches=("+strings.Join(hosts, " ")+")")
	page[0].text += underLoad
	page[len(page)-1].text += checks
	for i := range page {
		page[i].text = fmt.Sprintf("echo \"%s, at $SECONDS s\"\n%s", page[i].section, page[i].text)
	}
	followRunbooks(t, append(first, page...), "")
}
