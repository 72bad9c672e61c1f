package chat

import (
	"crypto/sha256"
	"encoding/hex"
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

// CallerID stands for a request's API key and any tenant. A client can so tell whether a gateway has sent another key than its own.
func CallerID(header http.Header, tenant string) string {
	sum := sha256.Sum256([]byte("caller " + Secret(header) + "\x00" + tenant))
	return hex.EncodeToString(sum[:12])
}

// FromOfficialSDK reports whether a request comes from a client of OpenAI's or Anthropic's. None of them resumes a stream.
func FromOfficialSDK(header http.Header) bool { return header.Get("X-Stainless-Lang") != "" }
