package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ids"
)

type tokenCommand struct {
	Key      string        `required:"" placeholder:"FILE" help:"Signing key in PEM, such as token.key."`
	Show     string        `required:"" placeholder:"NAME" help:"The show to which the token grants access."`
	Role     auth.Role     `required:"" enum:"viewer,publisher" placeholder:"ROLE" help:"One of: ${enum}."`
	TTL      time.Duration `name:"ttl" default:"1h" help:"Time until the token expires."`
	Subject  string        `help:"The sub claim: a user ID, for revocation and the session limit."`
	Issuer   string        `help:"The iss claim."`
	Audience string        `help:"The aud claim."`
	Claims   []string      `name:"claim" sep:"none" placeholder:"NAME=JSON" help:"A further claim, such as record=true. May be repeated."`
}

func (c *tokenCommand) Run() error {
	if err := ids.ValidateShowName(c.Show); err != nil {
		return err
	}
	if c.TTL <= 0 {
		return fmt.Errorf("--ttl is %s, expected a positive duration", c.TTL)
	}
	additional := map[string]json.RawMessage{}
	for _, claim := range c.Claims {
		name, value, _ := strings.Cut(claim, "=")
		if name == "" || !json.Valid([]byte(value)) {
			return fmt.Errorf(`--claim is %.80q, expected NAME=JSON, such as record=true or 'ip="192.0.2.1"'`, claim)
		}
		additional[name] = json.RawMessage(value)
	}
	signer, err := auth.LoadTokenSigner(c.Key)
	if err != nil {
		return err
	}
	token, err := signer.SignToken(auth.Claims{
		Show: c.Show, Role: c.Role, ExpiresAt: time.Now().Add(c.TTL),
		Subject: c.Subject, Issuer: c.Issuer, Audience: c.Audience, Additional: additional,
	})
	if err != nil {
		return err
	}
	if len(token) > auth.MaxTokenSize {
		return fmt.Errorf("the token has %d bytes, expected at most %d", len(token), auth.MaxTokenSize)
	}
	_, err = fmt.Println(token)
	return err
}
