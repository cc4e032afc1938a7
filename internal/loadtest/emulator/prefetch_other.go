//go:build !amd64

package emulator

func prefetchPacket(*packet) {}
