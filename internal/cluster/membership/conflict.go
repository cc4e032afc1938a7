package membership

// recordConflict requires that described has its Name and GossipAddress.
func (l *List) recordConflict(described *Member) {
	self := l.GetSelf()
	// An earlier process of this node has its NodeAddress.
	if described.NodeAddress != self.NodeAddress && (described.Name == self.Name || described.GossipAddress == self.GossipAddress) {
		l.conflict.Store(described)
	}
}

// GetConflict returns the latest description of another process with this node's name or gossip address, or nil. That
// process may have exited.
func (l *List) GetConflict() *Member { return l.conflict.Load() }
