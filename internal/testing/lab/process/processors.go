package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// atStart is asked once, so that one run's confinement does not narrow the next one's choice.
var atStart = sync.OnceValues(func() (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
})

// Allowed lists the processors that this program was given, and fails if there are fewer than least.
func Allowed(least int) ([]int, error) {
	cpus, err := atStart()
	if err == nil && len(cpus) < least {
		err = fmt.Errorf("setting processors apart takes %d, and there are %d", least, len(cpus))
	}
	return cpus, err
}

// Confine keeps this process to some processors.
func Confine(cpus []int) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = ConfineThread(id, cpus) // it may have ended
	}
	return err
}

// ConfineThread keeps one thread to some processors.
func ConfineThread(id int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(id, &set)
}

// Unconfine gives this process back all the processors that it started with.
func Unconfine() {
	cpus, _ := atStart() // Confine's caller has seen any error
	_ = Confine(cpus)
}

// onProcessors prefixes a command line so that it runs on those alone. A Go program counts its
// processors as it starts, so they cannot be set afterwards.
func onProcessors(cpus []int, argv []string) []string {
	if len(cpus) == 0 {
		return argv
	}
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
	return append([]string{"taskset", "--cpu-list", list}, argv...)
}

// ownNice undoes the kernel's way of keeping the result positive.
func ownNice() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	return 20 - priority
}
