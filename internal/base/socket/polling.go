package socket

import "net/http"

// PollingTransport is like http.DefaultTransport, but for HTTP/1.1 alone, where a call that times out closes its connection.
// Under HTTP/2, every later call would wait on that connection too, for minutes if it has died in silence.
// It ignores HTTP_PROXY: that is a host's way out, which the site's own addresses and the operator's token must not take.
func PollingTransport() *http.Transport {
	defaults := http.DefaultTransport.(*http.Transport)
	transport := &http.Transport{
		DialContext:     DialFunc(defaults.DialContext).unlessReplaced,
		IdleConnTimeout: defaults.IdleConnTimeout, TLSHandshakeTimeout: defaults.TLSHandshakeTimeout, Protocols: &http.Protocols{},
	}
	transport.Protocols.SetHTTP1(true)
	return transport
}
