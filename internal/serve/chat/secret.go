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

// CallerID stands for a request's tenant, or else its API key. A client can so tell whether a gateway has sent another key than its own.
// A tenant's is the same under every key, so that its pin holds while its gateway's key is replaced.
func CallerID(header http.Header, tenant string) string {
	secret := ""
	if tenant == "" {
		secret = Secret(header)
	}
	sum := sha256.Sum256([]byte("caller " + secret + "\x00" + tenant))
	return hex.EncodeToString(sum[:12])
}

// FromOfficialSDK reports whether a request comes from a client of OpenAI's or Anthropic's. None of them resumes a stream.
func FromOfficialSDK(header http.Header) bool { return header.Get("X-Stainless-Lang") != "" }
