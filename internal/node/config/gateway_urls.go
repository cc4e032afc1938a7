package config

import (
	"regexp"
	"slices"
)

// gatewayURLPattern admits only what is one source of a Content Security Policy.
var gatewayURLPattern = regexp.MustCompile(`^https?://[A-Za-z0-9.-]+(:\d+)?(/[\w./~-]*)?$`)

func (v *validator) checkGatewayURLs(key string, urls []string) {
	for index, url := range urls {
		v.require(gatewayURLPattern.MatchString(url),
			"%s[%d] is invalid, expected a base URL such as https://eu.live.example.com, without a user, query or IPv6 address", key, index)
	}
}

// ListGatewayURLs returns the gateways of the node's region, and then those of the others in the configured order.
func (c *Config) ListGatewayURLs() (urls []string) {
	for _, region := range c.Regions {
		if region.Name == c.Node.Region {
			urls = slices.Concat(region.Gateways, urls)
		} else {
			urls = append(urls, region.Gateways...)
		}
	}
	return urls
}
