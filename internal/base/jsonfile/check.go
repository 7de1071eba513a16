package jsonfile

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checker walks valid JSON beside the type that it will fill. encoding/json alone matches names in any case,
// lets the last of two values win, pads and cuts arrays, and reports no position.
type checker struct {
	data    []byte
	decoder *json.Decoder
}

func (c *checker) fail(path, format string, args ...any) error {
	message := fmt.Sprintf(format, args...)
	if path != "" {
		message = strings.TrimPrefix(path, ".") + ": " + message
	}
	return &Error{lineAt(c.data, c.decoder.InputOffset()), message}
}

func (c *checker) value(t reflect.Type, path string) error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch kind, next := t.Kind(), c.peek(); {
	case decodesItself(t):
	case next == '{' && (kind == reflect.Struct || kind == reflect.Map):
		return c.object(t, path)
	case next == '[' && (kind == reflect.Slice || kind == reflect.Array):
		return c.array(t, path)
	}
	err := c.decoder.Decode(reflect.New(t).Interface())
	if wrongType := new(json.UnmarshalTypeError); errors.As(err, &wrongType) {
		return c.fail(path, "expected %s, found %s", describe(wrongType.Type), wrongType.Value)
	}
	if err != nil {
		return c.fail(path, "%v", err)
	}
	return nil
}

// peek returns the first byte of the next value.
func (c *checker) peek() byte {
	for _, b := range c.data[c.decoder.InputOffset():] {
		if !strings.ContainsRune(" \t\r\n,:", rune(b)) {
			return b
		}
	}
	return 0
}

func decodesItself(t reflect.Type) bool {
	pointer := reflect.PointerTo(t)
	return pointer.Implements(reflect.TypeFor[json.Unmarshaler]()) || pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func (c *checker) object(t reflect.Type, path string) error {
	_, _ = c.decoder.Token() // the text is valid, so tokens do not fail
	fields, seen := fieldsOf(t), map[string]bool{}
	for c.decoder.More() {
		token, _ := c.decoder.Token()
		name, _ := token.(string)
		field, known := fields[name]
		switch {
		case seen[name]:
			return c.fail(path, "field %q appears twice", name)
		case t.Kind() == reflect.Map:
			field = t.Elem()
		case !known:
			return c.fail(path, "unknown field %q; the fields are %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		seen[name] = true
		if err := c.value(field, path+"."+name); err != nil {
			return err
		}
	}
	_, _ = c.decoder.Token()
	return nil
}

func (c *checker) array(t reflect.Type, path string) error {
	_, _ = c.decoder.Token()
	count := 0
	for ; c.decoder.More(); count++ {
		if err := c.value(t.Elem(), fmt.Sprintf("%s[%d]", path, count)); err != nil {
			return err
		}
	}
	_, _ = c.decoder.Token()
	if t.Kind() == reflect.Array && count != t.Len() {
		return c.fail(path, "expected %d items, found %d", t.Len(), count)
	}
	return nil
}

func fieldsOf(t reflect.Type) map[string]reflect.Type {
	if t.Kind() != reflect.Struct {
		return nil
	}
	fields := map[string]reflect.Type{}
	for field := range t.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous && name == "" && field.Type.Kind() == reflect.Struct:
			maps.Copy(fields, fieldsOf(field.Type))
		case !field.IsExported() || name == "-":
		case name == "":
			fields[field.Name] = field.Type
		default:
			fields[name] = field.Type
		}
	}
	return fields
}

func describe(t reflect.Type) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.String || decodesItself(t):
		return "text in double quotes"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case zero.CanInt():
		return fmt.Sprintf("a whole number of up to %d bits", t.Bits())
	case zero.CanUint():
		return fmt.Sprintf("a whole number from 0, of up to %d bits", t.Bits())
	case zero.CanFloat():
		return "a number"
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		return "a list in [ ]"
	}
	return "an object in { }"
}
