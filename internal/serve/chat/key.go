package chat

import (
	"strconv"
	"strings"
)

// PrivateKeyPrefix begins an idempotency key that one client has made for one call, and gives to nobody else.
// Such a key needs no proof that it is new, so it has no record in the key table.
const PrivateKeyPrefix = "ebbgate-private-"

// HeaderTry tells a client's own earlier tries from other clients that send its idempotency key.
const HeaderTry = "Ebbgate-Try"

// HeaderBlind is set on a repeat, to give the milliseconds for which routers have said that the key table does not answer.
const HeaderBlind = "Ebbgate-No-Table-Ms"

// Try is the value of HeaderTry.
type Try struct {
	// Call is random, and the same for all tries of one call. Number counts them from 1.
	Call   string
	Number int
}

func (t Try) String() string { return t.Call + "." + strconv.Itoa(t.Number) }

// ParseTry reads the header. If it is absent, the result is the zero Try.
func ParseTry(value string) (Try, *Error) {
	if value == "" {
		return Try{}, nil
	}
	call, digits, _ := strings.Cut(value, ".")
	number, err := strconv.Atoi(digits)
	if call == "" || err != nil || number < 1 {
		return Try{}, Invalid("", "%s must be a random name, a dot, and the number of the try from 1", HeaderTry)
	}
	return Try{Call: call, Number: number}, nil
}
