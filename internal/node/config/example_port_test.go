package config

import "testing"

func TestExampleFileAdvertisesTheListeningPort(t *testing.T) {
	config, err := Load("../../../deploy/liverelay.yaml", RoleRelay, []string{"LIVERELAY_RELAY_LISTEN=[::]:443"})
	checkEqual(t, err, nil)
	checkEqual(t, config.Relay.Advertise[0].Port(), uint16(443))
}
