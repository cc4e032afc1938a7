package runner

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/system"
	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	showPlaceholder = "{show}"
	// externalSilenceTimeout is that of ICE consent (RFC 7675). Another server may drop a show's viewers when its publisher
	// reconnects, so liverelay's timeout of 1 s would turn a short overload into an outage.
	externalSilenceTimeout = 30 * time.Second
)

// ExternalServer is a WHIP and WHEP server that already runs on this machine.
type ExternalServer struct {
	// WHIPURL and WHEPURL have a loopback IPv4 address as their host. {show} stands for a show's name.
	WHIPURL, WHEPURL string
	// Token is the bearer token of all requests, or empty.
	Token string
	// CAFile holds the PEM certificates that authenticate HTTPS URLs. The default is the system's.
	CAFile string
	// ProcessIDs are the processes whose CPU time and memory count as the relays'.
	ProcessIDs []int
}

func (e *execution) attachExternalServer() error {
	server := e.External
	if e.Client != record.ClientWHEP {
		return fmt.Errorf("client = %q, expected %q for an external server", e.Client, record.ClientWHEP)
	}
	for _, template := range []string{server.WHIPURL, server.WHEPURL} {
		if err := validateEndpoint(template, e.scale.Shows); err != nil {
			return err
		}
	}
	for index, processID := range server.ProcessIDs {
		if _, err := system.ReadUsage(processID); err != nil {
			return err
		}
		e.nodes = append(e.nodes, &node{
			index: record.NodeIndex(index), externalID: processID,
			record: record.Node{Name: fmt.Sprintf("process-%d", processID), Role: string(config.RoleRelay), Region: 1},
		})
	}
	if len(e.scale.Relays) > 1 || e.scale.Relays[0] > 1 || e.scale.RelayCores > 0 {
		e.addUnemulated("relays and relay_cores, because the server is external")
	}
	if e.Scenario.HasBackend() {
		return errors.New("the scenario has a backend, which needs the admin API of liverelay and no external server")
	}
	e.service = audience.Service{
		Relays:          make([][]*audience.Relay, len(e.scale.Relays)),
		SignViewerToken: func(string) (string, error) { return server.Token, nil },
		GetWHEPURL:      func(_ int, show string) string { return strings.ReplaceAll(server.WHEPURL, showPlaceholder, show) },
	}
	e.signPublisherToken = func(int) (string, error) { return server.Token, nil }
	e.listWHIPURLs = func(rank int) []string {
		return []string{strings.ReplaceAll(server.WHIPURL, showPlaceholder, e.shows[rank-1].name)}
	}
	if server.CAFile == "" {
		return nil
	}
	return e.trustCertificates(server.CAFile)
}

func validateEndpoint(template string, showCount int) error {
	endpoint, err := url.Parse(template)
	if err != nil {
		return err
	}
	if address, _ := netip.ParseAddr(endpoint.Hostname()); !address.Is4() || !address.IsLoopback() {
		return fmt.Errorf("URL %q has the host %q, expected a loopback IPv4 address such as 127.0.0.1", template, endpoint.Hostname())
	}
	if showCount > 1 && !strings.Contains(template, showPlaceholder) {
		return fmt.Errorf("URL %q has no %s, which a scale with %d shows needs", template, showPlaceholder, showCount)
	}
	return nil
}
