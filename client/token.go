package client

import (
	"context"
	"fmt"
	"strings"
	"unicode"
)

// cleanToken removes the white space and byte order mark that a file or an HTTP body puts around a token.
func cleanToken(token string) (string, error) {
	token = strings.TrimSpace(strings.TrimPrefix(token, "\uFEFF"))
	if index := strings.IndexFunc(token, unicode.IsControl); index >= 0 {
		return "", fmt.Errorf("%w: the token has a line break or control character at index %d, expected one line", ErrUnauthorized, index)
	}
	return token, nil
}

// cleanTokenOptions applies cleanToken to *token, and to each result of *refreshToken, which may be nil.
func cleanTokenOptions(token *string, refreshToken *func(context.Context) (string, error)) (err error) {
	if refresh := *refreshToken; refresh != nil {
		*refreshToken = func(ctx context.Context) (string, error) {
			refreshed, err := refresh(ctx)
			if err != nil {
				return "", err
			}
			return cleanToken(refreshed)
		}
	}
	*token, err = cleanToken(*token)
	return err
}
