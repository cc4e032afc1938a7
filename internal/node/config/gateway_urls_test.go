package config

import (
	"slices"
	"testing"
)

func TestOwnRegionsGatewaysComeFirst(t *testing.T) {
	c := Config{Node: Node{Region: "us"}, Regions: []Region{
		{Name: "eu", Gateways: []string{"eu"}}, {Name: "us", Gateways: []string{"us-1", "us-2"}}, {Name: "ap", Gateways: []string{"ap"}},
	}}
	if urls, expected := c.ListGatewayURLs(), []string{"us-1", "us-2", "eu", "ap"}; !slices.Equal(urls, expected) {
		t.Errorf("urls = %v, expected %v", urls, expected)
	}
}

func TestGatewayURLIsOneSourceOfAPolicy(t *testing.T) {
	for url, expected := range map[string]bool{
		"https://eu.example.com": true, "http://127.0.0.1:8443/live/": true, "eu.example.com": false, "https://*": false,
		"https://a.example https://b.example": false, "https://a.example/;script-src": false, "https://user:secret@a.example": false,
	} {
		if isValid := gatewayURLPattern.MatchString(url); isValid != expected {
			t.Errorf("%s: isValid = %t, expected %t", url, isValid, expected)
		}
	}
}
