package feed

import (
	"errors"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// carriedReport is a report that other nodes carry to a hub. Its author signs it, so that they cannot forge one.
type carriedReport struct {
	Report envelope
	// Declared is a gate's declaration, which is enclosed while the roster lacks it.
	Declared *plan.Gate `cbor:",omitempty"`
}

type signedReport struct {
	_             struct{} `cbor:",toarray"`
	Proof, Report []byte
}

func (l *carriedReport) sign(author trust) []byte {
	body := encode(l)
	return encode(signedReport{Proof: author.prove(body), Report: body})
}

// takeCarriedReport checks a carried report's signature, and passes the report up as if its author had streamed it.
func (h *Hub) takeCarriedReport(payload []byte) error {
	signed, err := decode[signedReport](payload)
	if err != nil {
		return err
	}
	opened, err := decode[carriedReport](signed.Report)
	if err != nil {
		return err
	}
	cover := opened.Report
	if opened.Declared == nil && h.batcher.seen(&cover) {
		return nil // a copy is not worth checking
	}
	author := pki.Peer{Role: pki.Gate, Name: cover.Name}
	if cover.Router {
		author.Role = pki.Router
	}
	if author.Name == "" {
		return errors.New("it names no author")
	}
	if err := h.trust.checkFrom(author, signed.Report, signed.Proof); err != nil {
		return fmt.Errorf("it is not signed by %s: %w", author, err)
	}
	if err := h.reportFrom(author, []envelope{cover}); err != nil || opened.Declared == nil {
		return err
	}
	gate := declared{Gate: *opened.Declared, Boot: cover.Boot}
	if err := checkOwnDeclaration(author, []declared{gate}); err != nil {
		return err
	}
	h.batcher.declare(gate)
	return nil
}
