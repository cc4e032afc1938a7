package receiver

// StopFeedback cancels the reports of the packets so far. A callback may call it during Poll.
func (r *Receiver) StopFeedback() { r.reporter.started = false }
