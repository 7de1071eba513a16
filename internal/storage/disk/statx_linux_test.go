package disk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// refuseStatx makes the call fail on this thread, as it does on an old kernel. The thread ends with its goroutine.
func refuseStatx() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_STATX, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	//nolint:gosec // The kernel takes the program by its address.
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func TestFilesWorkOnAKernelWithoutStatx(t *testing.T) {
	name := filepath.Join(t.TempDir(), "file")
	if err := refuseStatx(); err != nil {
		t.Skipf("this takes a filter of system calls: %v", err)
	}
	defer func(known func() bool) { hasStatx = known }(hasStatx)
	hasStatx = tryStatx
	if err := WriteFile(OS{}, name, []byte("four")); err != nil {
		t.Fatal(err)
	}
	f, err := Open(OS{}, name)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if size, err := f.Size(); size != 4 || errors.Join(err, f.Linked()) != nil {
		t.Fatalf("the size is %d: %v, %v", size, err, f.Linked())
	}
	if err := errors.Join(os.Remove(name), os.WriteFile(name, nil, 0o600)); err != nil || !errors.Is(f.Linked(), ErrReplaced) {
		t.Errorf("a replaced file gives %v: %v", f.Linked(), err)
	}
}
