package chat

import (
	"net/http"
	"strings"
)

// Secret is the API key or token in a request's headers, or empty.
func Secret(header http.Header) string {
	scheme, secret, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return header.Get("X-Api-Key") // as Anthropic's clients send it
	}
	return secret
}
