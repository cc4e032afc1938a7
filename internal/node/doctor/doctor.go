// Package doctor checks a node's host, and the addresses that its configuration names.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

const checkTimeout = 3 * time.Second

// Severity classifies a Result.
type Severity string

// The severities. A warning marks a setting that works but that costs capacity or may be unintended.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityError   Severity = "error"
)

// Result is the outcome of one check. Subject usually starts with a configuration key.
type Result struct {
	Severity         Severity
	Subject, Message string
}

// warningError makes a check's result a warning.
type warningError struct{ error }

func newWarning(format string, arguments ...any) error {
	return warningError{fmt.Errorf(format, arguments...)}
}

type check struct {
	subject string
	run     func(context.Context) error
}

type checklist struct {
	role      config.Role
	config    *config.Config
	keyring   *auth.Keyring
	rpcClient *rpc.Client
	checks    []check
}

// RunChecks runs all checks concurrently. It must run on the node's host.
func RunChecks(ctx context.Context, role config.Role, configuration *config.Config, credentials *node.Credentials) []Result {
	keyring := credentials.Keyring
	list := &checklist{role: role, config: configuration, keyring: keyring, rpcClient: rpc.NewClient(keyring.GetClientTLSConfig())}
	defer list.rpcClient.Close()
	list.addHostChecks()
	list.addGatewayCertificateCheck(credentials)
	list.addAdvertiseChecks()
	list.addPeerChecks()
	list.addVoterChecks()
	list.addCheck("zones of the stores and voters", list.checkZones)

	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	results := make([]Result, len(list.checks))
	var group sync.WaitGroup
	for index, check := range list.checks {
		group.Go(func() { results[index] = newResult(check.subject, check.run(ctx)) })
	}
	group.Wait()
	return results
}

func newResult(subject string, err error) Result {
	switch {
	case err == nil:
		return Result{SeverityOK, subject, ""}
	case errors.As(err, &warningError{}):
		return Result{SeverityWarning, subject, err.Error()}
	default:
		return Result{SeverityError, subject, err.Error()}
	}
}

func (l *checklist) addCheck(subject string, run func(context.Context) error) {
	l.checks = append(l.checks, check{subject, run})
}

func (l *checklist) addResult(subject string, err error) {
	l.addCheck(subject, func(context.Context) error { return err })
}

func (l *checklist) addAddressChecks(key string, run func(ctx context.Context, address string) error, addresses ...string) {
	for _, address := range addresses {
		l.addCheck(key+" "+address, func(ctx context.Context) error { return run(ctx, address) })
	}
}
