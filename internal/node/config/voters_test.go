package config

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// makeVoterConfig takes one letter for each region, and for each voter's region.
func makeVoterConfig(regions, voters string) *Config {
	c := &Config{Node: Node{Region: "a"}, Store: Store{RPCAddresses: []string{"x:1", "y:1", "z:1"}}}
	for _, name := range regions {
		c.Regions = append(c.Regions, Region{Name: string(name)})
	}
	for index, name := range voters {
		c.Shows.Voters = append(c.Shows.Voters, Voter{string(name), strings.Count(voters[:index], string(name)), fmt.Sprintf("host:%d", index+1), ""})
	}
	return c
}

func TestVotersAreValidatedAndDescribed(t *testing.T) {
	for _, test := range []struct{ regions, voters, expected string }{
		{"a", "", "any 1 of its 3 voters."},
		{"ab", "", "shows.voters is required with several regions"},
		{"ab", "aaa", "any 1 of its 3 voters, but not of region a."},
		{"ab", "aabb", "has 4 items, expected 3 or 5"},
		{"ab", "aabbw", "any 2 of its 5 voters, and of any 1 region."},
		{"ab", "aabwx", "expected at most one witness"},
		{"ab", "aaaab", "shows.voters[3].index is 3"},
		{"abcdef", "edcba", "and of any 2 regions."},
	} {
		c, v := makeVoterConfig(test.regions, test.voters), &validator{}
		result, _ := c.DescribeVoters()
		if c.validateVoters(v); v.errors != nil {
			result = errors.Join(v.errors...).Error()
		}
		if !strings.Contains(result+".", test.expected) {
			t.Errorf("%+v: got %q", test, result)
		}
	}
}

func TestOrderOfVotersInTheFileDoesNotMatter(t *testing.T) {
	checkEqual(t, makeVoterConfig("ab", "bab").ListVoterNames(), []string{"a/0", "b/0", "b/1"})
}

func TestVoterNeedsAnIndex(t *testing.T) {
	for fields, expected := range map[string]string{
		"":           "shows.voters[0].index is required",
		"index: ,":   "shows.voters[0].index is required",
		"indx: 1,":   `unknown field "indx"`,
		"index: 1x,": "1x",
		"index: -1,": "shows.voters[0].index is -1",
	} {
		_, err := loadText(t, t.TempDir(), "shows:\n  voters:\n    - {region: eu, "+fields+" address: 'a:1'}\n", RoleStore)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("fields %q: error = %v, expected %q", fields, err, expected)
		}
	}
}
