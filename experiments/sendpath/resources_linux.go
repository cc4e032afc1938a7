package main

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// resources owns the descriptors and memory mappings of one experiment.
type resources struct{ cleanups []func() error }

func (r *resources) addDescriptor(descriptor int) {
	r.cleanups = append(r.cleanups, func() error { return unix.Close(descriptor) })
}

func (r *resources) openSocket(domain, kind, protocol int) (int, error) {
	descriptor, err := unix.Socket(domain, kind|unix.SOCK_CLOEXEC, protocol)
	if err == nil {
		r.addDescriptor(descriptor)
	}
	return descriptor, os.NewSyscallError("socket", err)
}

func (r *resources) mapMemory(descriptor int, offset int64, size, flags int) ([]byte, error) {
	memory, err := unix.Mmap(descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_POPULATE)
	if err == nil {
		r.cleanups = append(r.cleanups, func() error { return unix.Munmap(memory) })
	}
	return memory, os.NewSyscallError("mmap", err)
}

func (r *resources) allocatePages(size int) ([]byte, error) {
	return r.mapMemory(-1, 0, size, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
}

func (r *resources) releaseAll() {
	for _, cleanup := range slices.Backward(r.cleanups) {
		_ = cleanup()
	}
}
