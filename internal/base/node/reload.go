package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// reloadPeriod is real time: people edit the file, whatever the site's clock does.
const reloadPeriod = 500 * time.Millisecond

// Reloader is a role's part in a change of config.
type Reloader struct {
	// Apply takes up the settings that change without a restart. After an error it must have changed nothing.
	Apply func(*config.Config) error
	// Fixed returns the settings that the role read when it started, and keeps to.
	Fixed func(*config.Config) config.Config
}

// Current is the config that the node last accepted. Config is the one that it started with.
func (n *Node) Current() *config.Config {
	n.mu.Lock()
	defer n.mu.Unlock()
	return cmp.Or(n.reloaded, n.Config)
}

// Warn adds a check, whose problems appear in the leader's status under this node's name.
func (n *Node) Warn(check func() []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.warnings = append(n.warnings, check)
}

// OpenKeys loads the site's credentials, and has status say if this node's are stale. The caller must Watch them.
func (n *Node) OpenKeys() (*auth.Keyring, error) {
	keys, err := auth.Open(n.Config.Credentials)
	if err != nil {
		return nil, err
	}
	n.Warn(func() []string {
		if problem := keys.Problem(); problem != nil {
			return []string{problem.Error()}
		}
		return nil
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.keys = keys
	return keys, nil
}

// About is what every role tells the leader of its process.
func (n *Node) About() report.About {
	n.mu.Lock()
	about, checks := report.About{Config: cmp.Or(n.reloaded, n.Config).Digest}, n.warnings
	if n.configProblem != "" {
		about.Problems = []string{n.configProblem}
	}
	if n.keys != nil {
		about.Keys = n.keys.Digest()
	}
	n.mu.Unlock()
	for _, check := range checks {
		about.Problems = append(about.Problems, check()...)
	}
	return about
}

// WatchConfig takes up each change to the config file, until ctx ends.
func (n *Node) WatchConfig(ctx context.Context, role Reloader) {
	file := newConfigFile(n.flags.ConfigPath, n.Config)
	settled := false
	n.Clock.Every(ctx, n.Clock.Seconds(reloadPeriod), func() {
		// A file that is still being written can be valid, so it must first be unchanged for a period. A refused file is tried
		// again, since a profile that it names may be written later.
		if file.reread() {
			settled = false
		} else if !settled {
			settled = n.reload(role, file)
		}
	})
}

func (n *Node) reload(role Reloader, file *configFile) (accepted bool) {
	next, err := file.load()
	changed := err == nil && next.Digest != n.Current().Digest
	if changed {
		err = role.Apply(next)
	}
	problem := ""
	if err != nil {
		problem = "the old config stays in force: " + strings.ReplaceAll(err.Error(), "\n", "; ")
	} else if keys := config.DifferingKeys(role.Fixed(n.Config), role.Fixed(next)); len(keys) > 0 {
		problem = fmt.Sprintf("needs a restart to take up the change to %s", strings.Join(keys, ", "))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		file.accept(next)
		n.reloaded = next
		if changed {
			n.Log.Info("config reloaded", "digest", next.Digest)
		}
	}
	if problem != "" && problem != n.configProblem {
		n.Log.Warn(problem)
	}
	n.configProblem = problem
	return err == nil
}
