package knownbugs

import (
	"strings"
	"testing"
)

// unconfirmed begins the lines that .ci/run repeats at the end of its log.
const unconfirmed = "== UNCONFIRMED: the expected failure "

// The exit codes that no test chooses.
const (
	notStarted    = -2
	killed        = -1
	noInterpreter = 127
)

type verdict string

const (
	shown    verdict = "fails, as expected"
	notShown verdict = "passes"
	astray   verdict = "fails in another way"
	broken   verdict = "is missing or broken"
	unfit    verdict = "lacks the time, the memory, a program or a privilege"
)

// fails reports that neither chance nor the machine can have kept the bug from showing.
func (v verdict) fails(certain bool) bool {
	return v == broken || certain && (v == notShown || v == astray)
}

func judgeTest(name, said string, code int) verdict {
	ended := func(how string) bool { return strings.Contains(said, "--- "+how+": "+name+" ") }
	switch {
	case ended("FAIL") && strings.Contains(said, shows):
		return shown
	case ended("PASS"):
		return notShown
	case ended("SKIP") || code == killed:
		return unfit
	case code == 0 || code == notStarted:
		return broken
	}
	return astray
}

func judgeScript(said string, code int) verdict {
	ended := func(how string) bool { return strings.Contains("\n"+said, "\n"+how+" ") }
	switch {
	case code == 1 && ended("FAIL"):
		return shown
	case code == 0 && ended("PASS"):
		return notShown
	case code == 2:
		return astray
	case code == noInterpreter || code == killed || code > 128:
		return unfit
	}
	return broken
}

func TestOnlyAVerdictThatOwesNothingToChanceFailsTheRun(t *testing.T) {
	for name, test := range map[string]struct {
		got               verdict
		shown             bool
		always, ifCertain bool
	}{
		"a test shows its bug":   {got: judgeTest("TestA", shows+"x\n--- FAIL: TestA (1s)", 1), shown: true},
		"a test passes":          {got: judgeTest("TestA", "--- PASS: TestA (1s)", 0), ifCertain: true},
		"a test's set-up fails":  {got: judgeTest("TestA", "--- FAIL: TestA (1s)", 1), ifCertain: true},
		"a test crashes":         {got: judgeTest("TestA", "panic: x", 2), ifCertain: true},
		"a test skips":           {got: judgeTest("TestA", "--- SKIP: TestA (0s)", 0)},
		"a test is out of time":  {got: judgeTest("TestA", "", killed)},
		"a test was renamed":     {got: judgeTest("TestA", "testing: warning: no tests to run\nPASS", 0), always: true, ifCertain: true},
		"a script shows its bug": {got: judgeScript("FAIL a: x", 1), shown: true},
		"a script passes":        {got: judgeScript("x\nPASS a: x", 0), ifCertain: true},
		"a script's set-up":      {got: judgeScript("ERROR a: x", 2), ifCertain: true},
		"a script cannot import": {got: judgeScript("Traceback", 1), always: true, ifCertain: true},
		"a script is gone":       {got: judgeScript("", notStarted), always: true, ifCertain: true},
		"there is no Python":     {got: judgeScript("", noInterpreter)},
	} {
		if v := test.got; (v == shown) != test.shown || v.fails(false) != test.always || v.fails(true) != test.ifCertain {
			t.Errorf("%s: it %s", name, v)
		}
	}
}
