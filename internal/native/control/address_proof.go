package control

// MaxAddressProofs covers a phone's Wi-Fi and cellular networks, and one more address of either.
const MaxAddressProofs = 3

// AddressProof is opaque to a viewer. It shows the relays of one region that the viewer has recently received
// packets at some IP address. The zero value is no proof.
type AddressProof = [16]byte

func appendAddressProofs(output []byte, proofs []AddressProof) []byte {
	proofs = proofs[:min(len(proofs), MaxAddressProofs)]
	output = append(output, byte(len(proofs)))
	for _, proof := range proofs {
		output = append(output, proof[:]...)
	}
	return output
}

func (r *fieldReader) readAddressProofs() (proofs []AddressProof) {
	if r.input.Empty() {
		return nil
	}
	for range r.readCount(MaxAddressProofs) {
		var proof AddressProof
		r.readArray(proof[:])
		proofs = append(proofs, proof)
	}
	return proofs
}
