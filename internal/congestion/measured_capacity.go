package congestion

// LowerCapacity takes rate, at which a path that was never idle has delivered, as an upper bound of its capacity.
func (e *Estimator) LowerCapacity(rate float64) {
	rate = max(rate, e.capacityFloor)
	e.capacity, e.emptyCapacity = min(e.capacity, rate), min(e.emptyCapacity, rate)
}
