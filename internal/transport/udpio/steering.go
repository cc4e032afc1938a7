package udpio

import "golang.org/x/net/bpf"

const (
	// networkHeaderOffset is SKF_NET_OFF of linux/filter.h, as an unsigned offset.
	networkHeaderOffset = 1<<32 - 0x100000
	ipv4HeaderSize      = 20
	ipv6HeaderSize      = 40
	// fibonacciMultiplier is 2^32 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b9
	// firstMediaByte exceeds the first byte of STUN and DTLS, by RFC 7983.
	firstMediaByte = 64
)

// buildSocketSelector returns the program for a group of connCount main sockets, which connCount urgent sockets
// follow. steering selects the Conn, as ListenGroup describes, and must return with bpf.RetA or bpf.RetConstant.
func buildSocketSelector(connCount int, steering []bpf.Instruction) []bpf.Instruction {
	count := uint32(connCount)
	var program []bpf.Instruction
	for index, instruction := range steering {
		remainingCount := uint32(len(steering) - index - 1)
		switch instruction.(type) {
		case bpf.RetA:
			instruction = bpf.Jump{Skip: remainingCount + 1}
		case bpf.RetConstant:
			instruction = bpf.Jump{Skip: remainingCount}
		}
		program = append(program, instruction)
	}
	// IP options and extension headers make this hash other bytes than the port, which only spreads them worse.
	hashSourcePort := []bpf.Instruction{
		bpf.LoadAbsolute{Off: networkHeaderOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: 6 << 4, SkipTrue: 2},
		bpf.LoadAbsolute{Off: networkHeaderOffset + ipv4HeaderSize, Size: 2},
		bpf.Jump{Skip: 1},
		bpf.LoadAbsolute{Off: networkHeaderOffset + ipv6HeaderSize, Size: 2},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: fibonacciMultiplier},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: count},
	}
	program = append(program, bpf.Jump{Skip: 1}, bpf.Jump{Skip: uint32(len(hashSourcePort))})
	return append(append(program, hashSourcePort...),
		bpf.TAX{},
		bpf.LoadAbsolute{Off: 0, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpLessThan, Val: firstMediaByte, SkipTrue: 2},
		bpf.TXA{},
		bpf.RetA{},
		bpf.TXA{},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: count},
		bpf.RetA{},
	)
}
