package fragments

import (
	"bytes"
	"testing"
)

func FuzzQuestionAndAnswer(f *testing.F) {
	q := Question{From: Name{N: 4097}, Count: 3, Top: 14, Want: AnyRecords}
	f.Add(q.Encode(), Answer{Near: true}.Encode(q))
	f.Fuzz(func(t *testing.T, question, answer []byte) {
		q, err := ParseQuestion(question)
		if err != nil {
			return
		}
		count := 0
		for name := range q.Names() {
			if count++; count > 4*MaxRecords || name.End() <= name.First() {
				t.Fatalf("name %d of %+v is %v", count, q, name)
			}
		}
		if a, err := ParseAnswer(q, answer); err == nil && !bytes.Equal(a.Encode(q), answer) {
			t.Errorf("%x is read as %+v", answer, a)
		}
	})
}
