// Package system holds the load generator's Linux-specific calls for time, CPU affinity and resource use.
package system
