package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/lab/study"
)

// errShardDone ends a section of which this machine has played its part.
var errShardDone = errors.New("this shard's trials are done")

// shard is one machine's part of the trials. Its zero value is all of them.
type shard struct{ index, count int }

func (s *shard) Type() string { return "i/n" }

func (s *shard) String() string {
	if s.count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", s.index, s.count)
}

func (s *shard) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d/%d", &s.index, &s.count)
	if err != nil || s.index < 0 || s.index >= s.count {
		return errors.New("must be like 0/8, with the first number from 0 to under the second")
	}
	return nil
}

// plays deals a list's trials in turn. Each list starts at a shard of its own, so that short ones do not pile up on the first.
func (s *shard) plays(list string, trial int) bool {
	return s.count == 0 || (int(crc32.ChecksumIEEE([]byte(list))>>1)+trial)%s.count == s.index
}

// trials is study.Each for a list that may be split over machines. It keeps each result, and plays only what it does not find kept.
func trials[In, Out any](
	ctx context.Context, b *bench, list string, inputs []In, play func(context.Context, In) (Out, error),
) ([]Out, error) {
	results := make([]Out, len(inputs))
	fileOf := func(trial int) string {
		return fmt.Sprintf("%s-seed%d-scale%g-%dof%d.json", list, b.seed, b.scale, trial, len(inputs))
	}
	var missing []int
	for trial := range inputs {
		found, err := b.findKept(fileOf(trial), &results[trial])
		if err != nil {
			return nil, err
		}
		if !found && b.shard.plays(list, trial) {
			missing = append(missing, trial)
		}
	}
	log.Printf("%s: playing %d of %d trials", list, len(missing), len(inputs))
	_, err := study.Each(ctx, missing, func(ctx context.Context, trial int) (_ struct{}, err error) {
		results[trial], err = play(ctx, inputs[trial])
		if err == nil {
			err = b.keep(fileOf(trial), results[trial])
		}
		return struct{}{}, err
	})
	if err == nil && b.shard.count > 0 {
		err = errShardDone
	}
	return results, err
}

// findKept also looks one folder down, so that each machine's results can be copied in as they are.
func (b *bench) findKept(file string, result any) (bool, error) {
	if b.keepDir == "" {
		return false, nil
	}
	paths, err := filepath.Glob(filepath.Join(b.keepDir, "*", file))
	if err != nil {
		return false, fmt.Errorf("--keep: %w", err)
	}
	paths = append(paths, filepath.Join(b.keepDir, file))
	text, err := os.ReadFile(paths[0])
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(text, result)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", paths[0], err)
	}
	return true, nil
}

func (b *bench) keep(file string, result any) error {
	if b.keepDir == "" {
		return nil
	}
	text, err := json.Marshal(result)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(b.keepDir, 0o750); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(b.keepDir, file), text, 0o644)
}
