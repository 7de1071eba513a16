package snapshot

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"

	"tally/verify"
)

// leastElement is fewer bytes than any element of an offer's lists takes: a hash, a row, a seat or a witness.
const leastElement = 32

// weigh refuses an offer that would decode to many times its length. encoding/json makes a whole element of two bytes.
func weigh(text []byte) error {
	if !json.Valid(text) { // which also bounds its depth
		return errors.New("it is no JSON")
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	return weighValue(tokens, leastElement)
}

// weighValue walks one value. If that is a list, each element must take at least so many bytes.
func weighValue(tokens *json.Decoder, least int64) error {
	opening, err := tokens.Token()
	if _, nested := opening.(json.Delim); !nested {
		return err
	}
	for tokens.More() {
		start, inner := tokens.InputOffset(), int64(leastElement)
		if opening == json.Delim('{') {
			key, _ := tokens.Token() // the text is valid
			if name, _ := key.(string); strings.EqualFold(name, "handovers") {
				inner = verify.CertificateSize
			}
		}
		if err := weighValue(tokens, inner); err != nil {
			return err
		}
		if opening == json.Delim('[') && tokens.InputOffset()-start < least {
			return errors.New("an element of a list is too short to be one")
		}
	}
	_, err = tokens.Token()
	return err
}
