// Package jsonframe decodes the JSON in which a peer sends proofs, in memory that is in proportion to its length.
package jsonframe

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"

	"tally/verify"
)

// leastElement is fewer bytes than an element of most lists takes: a hash, a row, a seat or a witness.
const leastElement = 32

// leastIn is fewer bytes than a true element of the list under a key takes. Keys match as in encoding/json.
func leastIn(key string) int64 {
	switch is := func(name string) bool { return strings.EqualFold(key, name) }; {
	case is("handovers"), is("proofs"), is("eras"):
		return verify.CertificateSize
	case is("lost_attachments"):
		return 16
	}
	return leastElement
}

// Unmarshal refuses a text that would decode to many times its length. encoding/json makes a whole element of two bytes.
func Unmarshal(text []byte, value any) error {
	if !json.Valid(text) { // which also bounds its depth
		return errors.New("it is no JSON")
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	if err := weighValue(tokens, leastElement); err != nil {
		return err
	}
	return json.Unmarshal(text, value)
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
			name, _ := key.(string)
			inner = leastIn(name)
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
