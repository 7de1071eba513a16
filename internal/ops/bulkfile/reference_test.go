package bulkfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestAReferenceHasOneSpelling(t *testing.T) {
	refused := func(reference string) bool {
		var verdicts [2]bool
		for i, text := range []string{
			"from;to;amount;reference\n1;2;5;\"" + strings.ReplaceAll(reference, `"`, `""`) + "\"\n",
			fmt.Sprintf(`{"transfer": {"from": 1, "to": 2, "amount": 5}, "reference": {"text": "%s"}}`, strings.ReplaceAll(reference, `"`, `\"`)),
		} {
			f, err := Read("in", strings.NewReader(text), Format{Total: "5"})
			verdicts[i] = err != nil || f.Misspelt != nil
		}
		if verdicts[0] != verdicts[1] {
			t.Errorf("%q is refused in only one of CSV and JSON Lines", reference)
		}
		return verdicts[0]
	}
	for _, guard := range []string{`="%s"`, "=%s", "'%s", "’%s", "`%s", "%s`", "'%s'", `"%s"`, "_%s", "%s_", "\x1f%s", "\u200b%s", "%s\u200e", "\ufeff%s", "\u3164%s", "%s\ufe0f", "[%s]"} {
		for _, reference := range []string{"000401", "112233-44556603"} {
			if guarded := fmt.Sprintf(guard, reference); !refused(guarded) {
				t.Errorf("%+q is taken", guarded)
			}
		}
	}
	for _, reference := range []string{"#N/A", "#REF!", "#NAME?", "INV\u00a017", "INV  17", "IN\u00adV", "cafe\u0301"} {
		if !refused(reference) {
			t.Errorf("%+q is taken", reference)
		}
	}
	for _, reference := range []string{"7", "#1042", "INV 2027/01-17", "a_b@c.d", "O'Neil (May)", "Nº 4", "請求17", "café", "बिल"} {
		if refused(reference) {
			t.Errorf("%q is refused", reference)
		}
	}
}
