package ledgerfields

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/internal/api/gen/tallyv1"
)

// fraction finds a number such as 1.000, which protobuf would read as 1.
var fraction = regexp.MustCompile(`"(` + strings.Join(numberFields(new(tallyv1.LedgerCommand).ProtoReflect().Descriptor()), "|") +
	`)"\s*:\s*("?-?[0-9]+[.eE][-+0-9]*"?)`)

// escapedASCII finds the escapes that may spell a field's name or a number. A quote and a backslash are not among them.
var escapedASCII = regexp.MustCompile(`(?i)\\u00(2[b-e]|5[0-9af]|[3467][0-9a-f])`)

func numberFields(message protoreflect.MessageDescriptor) (names []string) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		if field.Message() != nil {
			names = append(names, numberFields(field.Message())...)
		} else if slices.Contains([]protoreflect.Kind{protoreflect.Int64Kind, protoreflect.Uint64Kind, protoreflect.Uint32Kind}, field.Kind()) {
			names = append(names, string(field.Name()), field.JSONName())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckDigits refuses a command in JSON that has a number with a point or an exponent. Its sender may mean a thousand by 1.000.
func CheckDigits(text []byte) error {
	if bytes.Contains(text, []byte(`\u00`)) {
		text = escapedASCII.ReplaceAllFunc(text, func(escape []byte) []byte {
			plain, _ := hex.DecodeString(string(escape[4:])) // The pattern has checked it.
			return plain
		})
	}
	if !hasFraction(text) {
		return nil
	}
	if found := fraction.FindSubmatch(text); found != nil {
		return fmt.Errorf("%q must be a whole number in plain digits, not %.64s", found[1], found[2])
	}
	return nil
}

// hasFraction spares most commands the regular expression, which takes longer than all the rest.
func hasFraction(text []byte) bool {
	for i := 1; i < len(text); i++ {
		if b := text[i]; (b == '.' || b == 'e' || b == 'E') && '0' <= text[i-1] && text[i-1] <= '9' {
			return true
		}
	}
	return false
}
