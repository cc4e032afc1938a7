package shows

// MaxGuestCount is the number of guests that a show can have at a time.
const MaxGuestCount = 4

// Guest is an entry of a show's guest list.
type Guest struct {
	// Show is the name under which the guest publishes.
	Show string `json:"show"`
	// Subject is the sub claim of its token. It is empty if that has over MaxGuestSubjectSize bytes.
	Subject string `json:"subject,omitempty"`
}

// MaxGuestSubjectSize keeps a full guest list within an audio packet.
const MaxGuestSubjectSize = 128
