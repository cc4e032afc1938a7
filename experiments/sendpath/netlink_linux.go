package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A namespace is a routing netlink socket in a network namespace that this process created.
type namespace int

// enterNewNamespace moves the calling thread, which must be locked, to a new network namespace.
// It is the only constructor of namespace, so no request can reach the host's interfaces.
func enterNewNamespace(owner *resources) (namespace, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return 0, fmt.Errorf("create a network namespace (requires root): %w", err)
	}
	descriptor, err := owner.openSocket(unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE)
	return namespace(descriptor), err
}

// encodeFields concatenates fixed-size values in native byte order.
func encodeFields(fields ...any) (data []byte) {
	for _, field := range fields {
		var err error
		if data, err = binary.Append(data, binary.NativeEndian, field); err != nil {
			panic(err)
		}
	}
	return data
}

func encodeAttribute(kind uint16, fields ...any) []byte {
	value := encodeFields(fields...)
	return encodeFields(unix.RtAttr{Len: uint16(unix.SizeofRtAttr + len(value)), Type: kind}, value, make([]byte, -len(value)&3))
}

// decodeAttribute decodes the start of the attribute of type kind into value.
func decodeAttribute(attributes []byte, kind uint16, value any) error {
	for len(attributes) > 0 {
		size := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == kind {
			_, err := binary.Decode(attributes[unix.SizeofRtAttr:size], binary.NativeEndian, value)
			return err
		}
		attributes = attributes[(size+3)&^3:]
	}
	return fmt.Errorf("netlink response has no attribute of type %d", kind)
}

// sendRequest returns the body of the last message before the kernel's acknowledgement.
func (n namespace) sendRequest(kind, flags uint16, fields ...any) (response []byte, err error) {
	body := encodeFields(fields...)
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: flags | unix.NLM_F_REQUEST | unix.NLM_F_ACK}
	if _, err := unix.Write(int(n), encodeFields(header, body)); err != nil {
		return nil, os.NewSyscallError("write", err)
	}
	for {
		buffer := make([]byte, 8192)
		size, err := unix.Read(int(n), buffer)
		if err != nil {
			return nil, os.NewSyscallError("read", err)
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:size])
		if err != nil {
			return nil, err
		}
		for _, message := range messages {
			if message.Header.Type != unix.NLMSG_ERROR {
				response = message.Data
			} else if code := int32(binary.NativeEndian.Uint32(message.Data)); code != 0 {
				return nil, fmt.Errorf("netlink request of type %d: %w", kind, unix.Errno(-code))
			} else {
				return response, nil
			}
		}
	}
}

func (n namespace) createObject(kind uint16, fields ...any) error {
	_, err := n.sendRequest(kind, unix.NLM_F_CREATE, fields...)
	return err
}

func (n namespace) enableInterface(index int32) error {
	_, err := n.sendRequest(unix.RTM_SETLINK, 0, unix.IfInfomsg{Index: index, Flags: unix.IFF_UP, Change: unix.IFF_UP})
	return err
}

func (n namespace) addAddress(index uint32, address [4]byte, prefixLength uint8) error {
	return n.createObject(unix.RTM_NEWADDR, unix.IfAddrmsg{Family: unix.AF_INET, Prefixlen: prefixLength, Index: index},
		encodeAttribute(unix.IFA_LOCAL, address))
}
