package api

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Remember records memos for later leaders, by key. An empty text drops one. kinds is as command.Entry's MemoKinds.
func (s *Server) Remember(ctx context.Context, texts map[string]string, kinds []string) error {
	_, err := s.change(ctx, command.Entry{Memos: texts, MemoKinds: kinds})
	return err
}
