// Package widejson is JSON in which 64-bit numbers are strings, as they are in protobuf's JSON.
//
// JavaScript and jq hold a number in 53 bits, and silently read a wider one as another. So every value whose Go type is
// an int64 or a uint64 is written as a string, however small it is. An int is a count, and stays a number.
// In all else it is encoding/json.
package widejson

import (
	"encoding"
	"errors"
	"io"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	v1 "github.com/go-json-experiment/json/v1"
)

var (
	writing = json.JoinOptions(v1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), json.WithMarshalers(json.MarshalToFunc(write)))
	reading = json.WithUnmarshalers(json.UnmarshalFromFunc(read))
)

// Marshal encodes a value on one line.
func Marshal(value any) ([]byte, error) { return json.Marshal(value, writing) }

// Encode writes a value and a line end, in one write. An indent that is not empty spreads it over many lines.
func Encode(w io.Writer, value any, indent string) error {
	options := writing
	if indent != "" {
		options = json.JoinOptions(writing, jsontext.WithIndent(indent))
	}
	text, err := json.Marshal(value, options)
	if err == nil {
		_, err = w.Write(append(text, '\n'))
	}
	return err
}

// Unmarshal decodes as encoding/json does, and takes a 64-bit number with or without quotes.
func Unmarshal(text []byte, value any) error {
	return json.Unmarshal(text, value, v1.DefaultOptionsV1(), reading)
}

// UnmarshalStrict also refuses what other programs could read differently: a key that is unknown, repeated or in another case.
func UnmarshalStrict(text []byte, value any) error {
	return json.Unmarshal(text, value, json.RejectUnknownMembers(true), reading)
}

// wide returns the 64-bit number that a pointer leads to, unless its type has a form of its own.
func wide(pointer any) (reflect.Value, bool) {
	number := reflect.ValueOf(pointer).Elem()
	if kind := number.Kind(); kind != reflect.Int64 && kind != reflect.Uint64 {
		return number, false
	}
	switch pointer.(type) {
	case json.Marshaler, json.Unmarshaler, encoding.TextMarshaler, encoding.TextUnmarshaler:
		return number, false
	}
	return number, true
}

func write(out *jsontext.Encoder, pointer any) error {
	switch number, ok := wide(pointer); {
	case !ok:
		return json.SkipFunc
	case number.CanInt():
		return out.WriteToken(jsontext.String(strconv.FormatInt(number.Int(), 10)))
	default:
		return out.WriteToken(jsontext.String(strconv.FormatUint(number.Uint(), 10)))
	}
}

func read(in *jsontext.Decoder, pointer any) error {
	number, ok := wide(pointer)
	if !ok || in.PeekKind() != '"' {
		return json.SkipFunc
	}
	token, err := in.ReadToken()
	if number.CanInt() {
		n, wrong := strconv.ParseInt(token.String(), 10, 64)
		number.SetInt(n)
		return errors.Join(err, wrong)
	}
	n, wrong := strconv.ParseUint(token.String(), 10, 64)
	number.SetUint(n)
	return errors.Join(err, wrong)
}
