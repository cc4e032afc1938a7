// This file decides who may call what. Replace signIn with your accounts.

package main

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

type access int

const (
	anyone access = iota
	anyUser
	anySeller
	showOwner
)

// user is the content of a session token. Subject is the user's ID.
type user struct {
	jwt.RegisteredClaims
	Name     string `json:"name"`
	IsSeller bool   `json:"is_seller"`
}

// call is an authorized request. Each endpoint reads some fields of input.
type call struct {
	*http.Request
	user  user
	show  *show
	input struct {
		Name, Password, Title string
		Price, Seconds        int
	}
}

// refusal is an error that the user may read.
type refusal struct {
	error
	status int
}

func refuse(status int, format string, arguments ...any) error {
	return refusal{fmt.Errorf(format, arguments...), status}
}

func (s *shop) serveAPI(required access, handle func(*call) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		c := &call{Request: request}
		var result any
		err := s.admitCall(c, required)
		if err == nil {
			result, err = handle(c)
		}
		if refused, ok := errors.AsType[refusal](err); ok {
			http.Error(writer, refused.Error(), refused.status)
		} else if err != nil {
			log.Printf("%s: %v", request.Pattern, err)
			http.Error(writer, "The video service has failed. Try again.", http.StatusBadGateway)
		} else {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(result) // Fails only if the client has left.
		}
	}
}

// admitCall fills in c. The session is a bearer token and no cookie, so other sites cannot use it, and each tab has its own.
func (s *shop) admitCall(c *call, required access) error {
	_, sessionErr := jwt.ParseWithClaims(strings.TrimPrefix(c.Header.Get("Authorization"), "Bearer "), &c.user,
		func(*jwt.Token) (any, error) { return s.sessionKey, nil }, jwt.WithValidMethods([]string{"HS256"}))
	s.mutex.Lock()
	c.show = s.shows[c.PathValue("show")]
	s.mutex.Unlock()
	switch {
	case required >= anyUser && sessionErr != nil:
		return refuse(http.StatusUnauthorized, "Sign in first.")
	case c.PathValue("show") != "" && c.show == nil:
		return refuse(http.StatusNotFound, "The show does not exist.")
	case required >= anySeller && !c.user.IsSeller, required == showOwner && c.show.seller.Subject != c.user.Subject:
		return refuse(http.StatusForbidden, "Only the seller may do that.")
	case c.Method == http.MethodPost && json.NewDecoder(c.Body).Decode(&c.input) != nil:
		return refuse(http.StatusBadRequest, "The body must be a JSON object with whole numbers.")
	}
	return nil
}

// signIn makes a new user: a buyer, or with the password a seller.
func (s *shop) signIn(c *call) (any, error) {
	if err := checkText("name", c.input.Name, 16); err != nil {
		return nil, err
	}
	isSeller := subtle.ConstantTimeCompare([]byte(c.input.Password), []byte(s.sellerPassword)) == 1
	if c.input.Password != "" && !isSeller {
		return nil, refuse(http.StatusForbidden, "The password is wrong.")
	}
	claims := jwt.RegisteredClaims{Subject: rand.Text(), ExpiresAt: jwt.NewNumericDate(time.Now().Add(24 * time.Hour))}
	session, err := jwt.NewWithClaims(jwt.SigningMethodHS256, user{claims, c.input.Name, isSeller}).SignedString(s.sessionKey)
	return map[string]string{"id": claims.Subject, "session": session}, err
}

// checkText keeps a lot's title and bidder within a cue's 512 bytes, at up to 6 bytes of JSON for each character.
// A separator or a directional control in a name could reverse the price that follows it.
func checkText(field, text string, maxLength int) error {
	isControl := func(character rune) bool {
		return unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
	}
	if strings.TrimSpace(text) == "" || utf8.RuneCountInString(text) > maxLength || strings.ContainsFunc(text, isControl) {
		return refuse(http.StatusBadRequest, "The %s must be one line of 1 to %d characters, without control characters.", field, maxLength)
	}
	return nil
}
