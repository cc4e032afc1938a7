package control

// The values of a probe's Request.RedirectCount.
const (
	// ProbeForSpareCapacity gets StatusOK only from a relay that can add a viewer without degrading any.
	ProbeForSpareCapacity uint8 = iota
	// ProbeForResume gets StatusOK from any relay that would admit a resume.
	ProbeForResume
)
