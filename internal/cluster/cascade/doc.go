// Package cascade carries each show from its origin to the relays that need it. Package route says where that is.
//
// # Trees
//
// Every relay computes its own parents from the route and its own view of the region (tree.go), and
// subscribes over the link to that parent (package relaylink). When frames stop it subscribes to further
// candidates, and keeps the best one that delivers (upstream.go).
//
// # Loop freedom
//
// The feeds of a show are strictly ordered by (route, tier, rendezvous score), where the tiers are the
// origin, transit feeds, the origin's region and other regions. No part of that key depends on
// membership. A child's token carries its route, the parent adopts it if it is newer, and admits
// the child only if the child's key is lower. A feed's key rises only with a newer route, and it then
// drops all its subscriptions. So frames flow only from a higher key to a lower one.
package cascade
