package node

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
)

// RefusesInReader turns on a trial: HTTP/1.1 is refused with prepared bytes before net/http sees it.
// It checks no key, counts nothing, and needs the headers in one read.
var RefusesInReader func() bool

const refusalBody = `{"error":{"message":"this router is short of CPU: use another","type":"rate_limit_error","param":null,"code":"overloaded"}}`

var preparedRefusal = fmt.Appendf(nil, "HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/json\r\nEbbgate-Busy: 1\r\n"+
	"Retry-After: 2\r\nContent-Length: %d\r\n\r\n%s", len(refusalBody), refusalBody)

func (c *decrypted) refuseInReader(data []byte) bool {
	head, body, whole := bytes.Cut(data, []byte("\r\n\r\n"))
	_, rest, _ := bytes.Cut(head, []byte("\r\nContent-Length: "))
	digits, _, _ := bytes.Cut(rest, []byte("\r"))
	length, err := strconv.Atoi(string(digits))
	if !whole || err != nil || !bytes.HasPrefix(head, []byte("POST /v1/")) || !RefusesInReader() {
		return false
	}
	if left := length - len(body); left > 0 {
		_, _ = io.CopyN(io.Discard, c.Conn, int64(left))
	}
	_, _ = c.Write(preparedRefusal)
	c.beneath.headerLines.Store(0)
	c.beneath.guest.Begin(0)
	return true
}
