package auth

// Passes and tickets have a fixed size, so their 64 bits for Identity.IssuedAt hold Identity.IsHidden too: it inverts
// hiddenBit, which otherwise equals the sign bit.
const (
	hiddenBit   = 1 << 62
	maxIssuedAt = hiddenBit - 1
)

// EncodeIssuedAt returns IssuedAt with IsHidden.
func (i *Identity) EncodeIssuedAt() uint64 {
	encoded := uint64(min(max(i.IssuedAt, -maxIssuedAt), maxIssuedAt))
	if i.IsHidden {
		encoded ^= hiddenBit
	}
	return encoded
}

// DecodeIssuedAt reverses EncodeIssuedAt.
func DecodeIssuedAt(encoded uint64) (issuedAt int64, isHidden bool) {
	if isHidden = (encoded^encoded>>1)&hiddenBit != 0; isHidden {
		encoded ^= hiddenBit
	}
	return int64(encoded), isHidden
}
