package setup

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Check reads the config at path and the files that it names, as this host's
// nodes would. It describes them to out, and returns all that would stop a node.
func Check(out io.Writer, path string) error {
	site, err := config.Load(path)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "config: %d controllers, %d machine types, %d listed gates, placement %s\n",
		len(site.Controllers), len(site.MachineTypes), len(site.Gates), site.Placement)
	checkCommitment(out, site)
	checkFeeds(out, site)
	peersErr := checkPeers(out, site)
	identities, certificatesErr := checkCertificates(out, site)
	gateEnrols, routerEnrols := isBeside(path, gateJoinFile), isBeside(path, routerJoinFile)
	uncertified := len(identities) == 0 && errors.Is(certificatesErr, fs.ErrNotExist) && (gateEnrols || routerEnrols)
	if uncertified {
		certificatesErr = nil
		if routerEnrols {
			fmt.Fprintf(out, "certificates: none, so a router here enrols with %s\n", routerJoinFile)
		} else {
			fmt.Fprintf(out, "certificates: none, so only a gate can run here, and it enrols with %s\n", gateJoinFile)
		}
	}
	// A host that runs only gates has no business holding credentials or the public key.
	onlyGates := len(identities) > 0 && !slices.ContainsFunc(identities, func(id *pki.Identity) bool { return id.Role != pki.Gate })
	if routerEnrols || !onlyGates && !uncertified {
		err = errors.Join(checkCredentials(out, site.Credentials), checkPublicTLS(out, site.PublicTLS))
	}
	for _, note := range notes(site) {
		fmt.Fprintln(out, "note:", note)
	}
	if err := errors.Join(certificatesErr, err, peersErr); err != nil {
		return err
	}
	fmt.Fprintln(out, "ok")
	return nil
}

func checkCertificates(out io.Writer, site *config.Config) ([]*pki.Identity, error) {
	identities, err := pki.LoadAll(site.Certificates)
	for _, id := range identities {
		if _, notListed := site.Controller(id.Name); notListed == nil && id.Role != pki.Controller {
			err = errors.Join(err, fmt.Errorf("certificates: %s is a controller, but its certificate is for a %s", id.Name, id.Role))
		}
		if _, isRelay := site.Relay(id.Name); isRelay && id.Role != pki.Relay {
			err = errors.Join(err, fmt.Errorf("certificates: %s is a relay, but its certificate is for a %s", id.Name, id.Role))
		}
	}
	if len(identities) > 0 {
		first := slices.MinFunc(identities, func(a, b *pki.Identity) int { return a.Expires().Compare(b.Expires()) })
		fmt.Fprintf(out, "certificates: %d, the first of which expires on %s\n", len(identities), first.Expires().Format(time.DateOnly))
	}
	return identities, err
}

func checkCredentials(out io.Writer, path string) error {
	keys, err := auth.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("credentials: %s is missing; `ebbgate keys add` makes it", path)
	}
	if err != nil {
		return err
	}
	count := map[auth.Role]int{}
	for _, key := range keys {
		count[key.Role]++
	}
	fmt.Fprintf(out, "credentials: %d to chat, %d to view, %d to command\n", count[auth.Chat], count[auth.View], count[auth.Command])
	if count[auth.Gateway] > 0 {
		fmt.Fprintf(out, "credentials: %d for gateways, which may speak for any tenant\n", count[auth.Gateway])
	} else if count[auth.Chat] == 0 {
		fmt.Fprintln(out, "note: no client can send a request until `ebbgate keys add` makes a key")
	}
	return nil
}

func checkPublicTLS(out io.Writer, files config.PublicTLS) error {
	if !files.Enabled() {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return fmt.Errorf("public_tls: %w", err)
	}
	expires := pair.Leaf.NotAfter
	if time.Now().After(expires) {
		return fmt.Errorf("public_tls: %s expired on %s", files.Certificate, expires.Format(time.DateOnly))
	}
	fmt.Fprintf(out, "public certificate: expires on %s\n", expires.Format(time.DateOnly))
	return nil
}

// notes lists what is allowed but seldom meant on a real site.
func notes(site *config.Config) (found []string) {
	note := func(applies bool, text string) {
		if applies {
			found = append(found, text)
		}
	}
	note(len(site.Controllers) < 3, "with fewer than three controllers, losing one stops all commands")
	note(len(site.MachineTypes)+len(site.Gates) == 0, "no gate can start until machine_types or gates describes its engines")
	machines := slices.Collect(maps.Values(site.MachineTypes))
	for _, gate := range site.Gates {
		machines = append(machines, gate.Machine)
	}
	engines := map[fleet.Pool]int{}
	unmeasured := false
	for _, machine := range machines {
		for _, engine := range machine.Engines {
			engines[engine.Pool]++
			unmeasured = unmeasured || machine.PowerURL != "" && len(engine.GPUs) == 0
		}
	}
	for _, pool := range site.Models.Pools() {
		note(len(machines) > 0 && engines[pool] == 0, "no engine is in the "+string(pool)+" pool, so requests of that class are refused")
	}
	note(unmeasured, "an engine with no gpus gets no readings from its machine's power_url")
	note(!site.Meter.Enabled(), "with no meter, cuts are modelled and never measured")
	note(!site.PublicTLS.Enabled(), "with no public_tls, routers and controllers listen only on loopback, unless they are given --allow-plain-http")
	note(site.ClockScale != 1, "clock_scale is not 1, which suits only simulated engines")
	return found
}
