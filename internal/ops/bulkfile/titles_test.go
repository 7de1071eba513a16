package bulkfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestARowAboveTheHeaderIsRefusedWhateverItsMemo(t *testing.T) {
	for _, memo := range []string{"pipe", `5" pipe`, "\"two\nlines\"", "\"three,\nshort\nlines\""} {
		for _, text := range []string{
			memo + ",void,ORDER,\nmemo,type,hold_reference,account\n,freeze,,6\n",
			"\"A title\n" + strings.ReplaceAll(memo, `"`, "") + ",void,ORDER,\nmemo,type,hold_reference,account\n,freeze,,6\n",
			"ORDER," + memo + ",void,\nhold_reference,memo,type,account\n,,freeze,6\n",
		} {
			if _, err := parseAs(t, text, Format{}); !strings.Contains(fmt.Sprint(err), "it is above the header") {
				t.Errorf("%q: %v", text, err)
			}
		}
	}
}
