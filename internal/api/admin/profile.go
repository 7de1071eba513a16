package admin

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"runtime/pprof"
	"runtime/trace"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/base/wait"
)

// MaxProfileTime bounds how long one profile may slow a node.
const MaxProfileTime = 5 * time.Minute

// profilers write each kind of profile. Those that watch for a time call pause. They do not use net/http/pprof, whose
// mere import would offer profiles to anybody on the default mux of a program that embeds a node.
var profilers = map[string]func(w io.Writer, pause func()) error{
	"cpu":       watching(pprof.StartCPUProfile, pprof.StopCPUProfile),
	"trace":     watching(trace.Start, trace.Stop),
	"heap":      func(w io.Writer, _ func()) error { return pprof.Lookup("heap").WriteTo(w, 0) },
	"goroutine": func(w io.Writer, _ func()) error { return pprof.Lookup("goroutine").WriteTo(w, 0) },
	"mutex": func(w io.Writer, pause func()) error {
		defer runtime.SetMutexProfileFraction(runtime.SetMutexProfileFraction(10))
		pause()
		return pprof.Lookup("mutex").WriteTo(w, 0)
	},
}

func watching(start func(io.Writer) error, stop func()) func(io.Writer, func()) error {
	return func(w io.Writer, pause func()) error {
		if err := start(w); err != nil {
			return err
		}
		defer stop()
		pause()
		return nil
	}
}

// CheckProfile says what is wrong with a request for a profile.
func CheckProfile(kind string, length time.Duration) error {
	if profilers[kind] == nil {
		return fmt.Errorf("there is no profile %q; the kinds are %s", kind, strings.Join(slices.Sorted(maps.Keys(profilers)), ", "))
	}
	if length <= 0 || length > MaxProfileTime {
		return fmt.Errorf("a profile's time is more than zero and at most %v, written like 10s", MaxProfileTime)
	}
	return nil
}

// profiling is held while a profile is taken, since the runtime's settings are the whole process's.
var profiling sync.Mutex

func serveProfile(w http.ResponseWriter, r *http.Request) {
	kind, length := r.PathValue("kind"), 10*time.Second
	if text := r.URL.Query().Get("for"); text != "" {
		length, _ = time.ParseDuration(text) // An error gives zero, which is refused.
	}
	if err := CheckProfile(kind, length); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if !profiling.TryLock() {
		http.Error(w, "another profile of this node is being taken", http.StatusConflict)
		return
	}
	defer profiling.Unlock()
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := profilers[kind](w, func() { wait.Sleep(r.Context(), length) }); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
