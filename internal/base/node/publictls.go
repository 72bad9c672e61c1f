package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

const certificateRereadPeriod = 5 * time.Second

// publicCertificate rereads its files, so that a renewal needs no restart. No handshake waits for the disk.
type publicCertificate struct {
	files  config.PublicTLS
	period time.Duration
	log    *slog.Logger

	current atomic.Pointer[tls.Certificate]
	failing atomic.Bool
	// resting is set from the start of a read until the next is due.
	resting atomic.Bool
}

func (c *publicCertificate) config() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			c.refresh()
			return c.current.Load(), nil
		},
	}
}

func (c *publicCertificate) read() error {
	pair, err := tls.LoadX509KeyPair(c.files.Certificate, c.files.Key)
	if err != nil {
		return fmt.Errorf("public_tls: %w", err)
	}
	c.current.Store(&pair)
	return nil
}

func (c *publicCertificate) refresh() {
	if !c.resting.Swap(true) {
		go func() {
			c.reread()
			time.AfterFunc(c.period, func() { c.resting.Store(false) })
		}()
	}
}

func (c *publicCertificate) reread() {
	err := c.read()
	if failed := c.failing.Swap(err != nil); err != nil && !failed {
		c.log.Warn("keeping the old public certificate", "error", err)
	}
}

// problems warns of files that cannot be read, and of a certificate that is about to expire. It is called each second,
// which also keeps an idle node's certificate fresh.
func (c *publicCertificate) problems() []string {
	c.refresh()
	leaf := c.current.Load().Leaf
	until := leaf.NotAfter.UTC().Format(time.DateOnly)
	switch {
	case c.failing.Load():
		return []string{"it cannot read its public_tls files, so it shows the old certificate, which is valid until " + until + "; its log says why"}
	case time.Until(leaf.NotAfter) < min(7*24*time.Hour, leaf.NotAfter.Sub(leaf.NotBefore)/10):
		return []string{"its public_tls certificate is valid only until " + until}
	}
	return nil
}

func (n *Node) loadPublicTLS() error {
	if !n.Config.PublicTLS.Enabled() || n.Identity.Role == pki.Gate {
		return nil
	}
	return n.UseTLS(n.Config.PublicTLS)
}

// UseTLS secures what Serve serves with a certificate, whose files are read again as they change.
func (n *Node) UseTLS(files config.PublicTLS) error {
	n.public = &publicCertificate{files: files, period: certificateRereadPeriod, log: n.Log}
	if err := n.public.read(); err != nil {
		return err
	}
	n.PublicTLS = n.public.config()
	n.Warn(n.public.problems)
	return nil
}
