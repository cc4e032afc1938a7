package auth

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
)

// RotationPhase is one step of a key rotation. Nodes that are at most one phase apart accept each
// other's messages, so every node must load one phase before any node loads the next.
type RotationPhase string

// The phases, in order.
const (
	PhaseStage    RotationPhase = "stage"    // The new key is accepted and not yet used.
	PhaseActivate RotationPhase = "activate" // The new key is used; the old key is still accepted.
	PhaseRetire   RotationPhase = "retire"   // The old key is deleted. New key files are in this phase.
)

// rotatingKey is a key with its successor or predecessor.
type rotatingKey[T any] struct {
	Current  T  `json:"current"`
	Next     *T `json:"next,omitempty"`
	Previous *T `json:"previous,omitempty"`
}

// listAccepted returns the current key first.
func (k *rotatingKey[T]) listAccepted() []T {
	keys := []T{k.Current}
	for _, key := range []*T{k.Next, k.Previous} {
		if key != nil {
			keys = append(keys, *key)
		}
	}
	return keys
}

// areInteroperable reports whether the holders of two lists of accepted keys accept each other's current key.
func areInteroperable(first, second [][]byte) bool {
	containsKey := func(keys [][]byte, key []byte) bool {
		return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
	}
	return len(first) > 0 && len(second) > 0 && containsKey(first, second[0]) && containsKey(second, first[0])
}

func (k *rotatingKey[T]) applyPhase(phase RotationPhase, generateKey func() (T, error)) error {
	switch phase {
	case PhaseStage:
		if k.Next != nil || k.Previous != nil {
			return errors.New("a rotation is in progress: complete its activate and retire phases first")
		}
		key, err := generateKey()
		if err != nil {
			return err
		}
		k.Next = &key
	case PhaseActivate:
		if k.Next == nil {
			return errors.New("no key is staged: the stage phase precedes activate")
		}
		previous := k.Current
		k.Current, k.Next, k.Previous = *k.Next, nil, &previous
	case PhaseRetire:
		if k.Previous == nil {
			return errors.New("no previous key exists: the activate phase precedes retire")
		}
		k.Previous = nil
	default:
		return fmt.Errorf("unknown rotation phase %q", phase)
	}
	return nil
}

const secretSize = 32

func generateSecret() ([]byte, error) {
	secret := make([]byte, secretSize)
	_, err := rand.Read(secret)
	return secret, err
}

func (r *RootKeys) applyPhase(phase RotationPhase, scope RotationScope) error {
	switch {
	case len(r.Root.listAccepted()) > 1 && !scope.Root:
		return errors.New("a rotation of the root key is in progress: complete it with the same scope")
	case len(r.NodeSecret.listAccepted()) > 1 && scope.Region != "":
		return errors.New("a rotation of all regions is in progress: complete it with the same scope")
	case scope.Region != "":
		return nil
	case scope.Root:
		if err := r.Root.applyPhase(phase, generateRoot); err != nil {
			return fmt.Errorf("root: %w", err)
		}
	}
	return r.NodeSecret.applyPhase(phase, generateSecret)
}

func (k *RegionKeys) applyPhase(phase RotationPhase, scope RotationScope, root *RootKeys) (err error) {
	// A region that was added during this rotation has a new secret already.
	isNewRegion := scope.Region == "" && phase != PhaseStage && len(k.RegionSecret.listAccepted()) == 1
	if !isNewRegion {
		if err := k.RegionSecret.applyPhase(phase, generateSecret); err != nil {
			return err
		}
	}
	root.updateRegionKeys(k)
	// Nodes of the previous phase accept the current root, and no node can load a file with an expired certificate.
	if k.Leaf, err = issueRegionCertificate(root.Root.Current, k.Region); err != nil {
		return err
	}
	_, err = newKeySnapshot(k)
	return err
}
