package widejson

import (
	"math"
	"reflect"
	"testing"
	"time"
)

type epoch uint64

type sample struct {
	Account uint64           `json:"account"`
	Change  *int64           `json:"change"`
	Epoch   epoch            `json:"epoch"`
	Took    time.Duration    `json:"took"`
	Unset   uint64           `json:"unset,omitempty"`
	Count   int              `json:"count"`
	Leg     uint32           `json:"leg"`
	ByIndex map[uint64]int64 `json:"by_index"`
	Memo    string           `json:"memo"`
}

var (
	value = sample{370400440532013001, new(int64(math.MinInt64)), 2, time.Second, 0, 3, 4, map[uint64]int64{5: 6}, "<7>"}
	text  = `{"account":"370400440532013001","change":"-9223372036854775808","epoch":"2","took":"1000000000","count":3,"leg":4,"by_index":{"5":"6"},"memo":"<7>"}`
)

func TestEvery64BitNumberIsAString(t *testing.T) {
	for want, value := range map[string]any{text: value, `{"a":["1",2,null]}`: map[string]any{"a": []any{uint64(1), 2, nil}}} {
		if got, err := Marshal(value); err != nil || string(got) != want {
			t.Errorf("got %s, %v; want %s", got, err, want)
		}
	}
}

func TestANumberIsReadWithOrWithoutQuotes(t *testing.T) {
	bare := `{"account":370400440532013001,"change":-9223372036854775808,"epoch":2,"took":1000000000,"count":3,"leg":4,"by_index":{"5":6},"memo":"<7>"}`
	for _, text := range []string{text, bare} {
		var got sample
		if err := Unmarshal([]byte(text), &got); err != nil || !reflect.DeepEqual(got, value) {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	}
}

func TestStrictReadingRefusesWhatIsAmbiguous(t *testing.T) {
	for _, text := range []string{`{"account":"-1"}`, `{"account":"1e3"}`, `{"account":""}`, `{"Account":"1"}`, `{"account":"1","account":"2"}`, `{"other":1}`} {
		if got := (struct {
			Account uint64 `json:"account"`
		}{}); UnmarshalStrict([]byte(text), &got) == nil {
			t.Errorf("%s was read as %+v", text, got)
		}
	}
}
