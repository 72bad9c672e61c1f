package chat

import "fmt"

// HeaderSearch may have any value in a request. The router then says in the same header what finding room cost.
const HeaderSearch = "Ebbgate-Search"

// Search is the response's HeaderSearch. It counts up to the request's first commit at this router, or to its refusal.
type Search struct {
	// Rounds counts the round trips to gates, and Proposals the gates asked. Declines of those said no.
	Rounds, Proposals, Declines int
	// Woke is set if the request woke an instance that the plan had closed.
	Woke bool
}

const searchFormat = "trips=%d, gates=%d, declines=%d, woke=%t"

func (s Search) String() string {
	return fmt.Sprintf(searchFormat, s.Rounds, s.Proposals, s.Declines, s.Woke)
}

// ParseSearch returns the zero Search for a header that is missing or malformed.
func ParseSearch(header string) (s Search) {
	if _, err := fmt.Sscanf(header, searchFormat, &s.Rounds, &s.Proposals, &s.Declines, &s.Woke); err != nil {
		return Search{}
	}
	return s
}
