package chat

import "slices"

// leastSummarizedBytes is about where reading a request's messages again costs more than their Summary does.
const leastSummarizedBytes = 8 << 10

// Summary is all that a gate needs to know of a long list of messages, which its router has checked. The gate then need not read them.
type Summary struct {
	// The list is Body[From:To].
	From, To                      int
	Bytes, MediaParts             int
	Linked, Extendable, Prefilled bool
	// NamesNoMedia spares the gate a search of the list. A router of 0.7.0 never sets it.
	NamesNoMedia bool `cbor:",omitempty"`
}

func summarize(o *outline, read prompt) *Summary {
	messages := o.expand(o.member("messages"))
	if len(messages.Raw) < leastSummarizedBytes {
		return nil
	}
	return &Summary{
		From: messages.Index, To: messages.Index + len(messages.Raw), Bytes: read.bytes, MediaParts: read.mediaParts,
		Linked: read.linked, Extendable: read.extendable, Prefilled: read.prefilled, NamesNoMedia: !read.namesMedia,
	}
}

// ParseAgain is Parse for the Body and Summary of a Request. If that has a Summary, the result lacks what only placement uses: the
// hashes of the prompt, and what is known of its earlier turns.
func (e Endpoint) ParseAgain(body []byte, s *Summary) (*Request, *Error) {
	if s == nil || s.From < 0 || s.From > s.To || s.To > len(body) {
		return e.parse(body, maxTranslatedFields, nil, nil)
	}
	read := prompt{size: size{s.Bytes, s.MediaParts, s.Linked, !s.NamesNoMedia}, extendable: s.Extendable, prefilled: s.Prefilled}
	request, err := e.parse(slices.Concat(body[:s.From], []byte("["+emptyUserTurn+"]"), body[s.To:]), maxTranslatedFields, &read, nil)
	if err != nil {
		return nil, err
	}
	request.Body = body
	for i, member := range request.members {
		if member.name == "messages" {
			request.members[i].value = stringOf(body[s.From:s.To])
		}
	}
	return request, nil
}
