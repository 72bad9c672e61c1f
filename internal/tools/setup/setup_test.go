package setup

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

func newSite(t *testing.T) Site {
	return Site{
		Dir: filepath.Join(t.TempDir(), "site"), ControllerHosts: []string{"c1.example", "c2.example", "10.0.0.3"},
		Models: config.Models{fleet.Large: {`org/70B: "chat" #1`}, fleet.Small: {"8b", "8b-v2"}},
	}
}

func TestNewSitePassesItsCheckAndIsNeverReplaced(t *testing.T) {
	site := newSite(t)
	token, err := site.Create()
	require.NoError(t, err)
	path := filepath.Join(site.Dir, config.FileName)
	var out strings.Builder
	require.NoError(t, Check(&out, path))
	assert.Contains(t, out.String(), "certificates: 3")
	loaded, err := config.Load(path)
	require.NoError(t, err)
	assert.Equal(t, site.Models, loaded.Models)

	_, err = site.Create()
	require.ErrorContains(t, err, "already exists")
	keys, err := auth.ReadFile(loaded.Credentials)
	require.NoError(t, err)
	assert.Equal(t, auth.Hash(token), keys[0].SHA256)
}

func TestCheckWarnsOfACommitmentThatTheFleetCouldNeverOffer(t *testing.T) {
	for commitmentKW, want := range map[float64]string{
		0:    "commitment: none",
		1.5:  "commitment: 1.5 kW\ncertificates",
		1200: "commitment: 1200 kW\nwarning: the 2 engines under gates could never offer that",
	} {
		site := newSite(t)
		site.CommitmentKW = &commitmentKW
		_, err := site.Create()
		require.NoError(t, err)
		path := filepath.Join(site.Dir, config.FileName)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		const gates = `machine_types: {one: {engines: [{url: "http://127.0.0.1:8000", pool: large, profile: larkspur-large}]}}
gates: {a: {type: one}, b: {type: one}}`
		require.NoError(t, os.WriteFile(path, append(text, gates...), 0o600))
		var out strings.Builder
		require.NoError(t, Check(&out, path))
		assert.Contains(t, out.String(), want)
	}
}

func TestCommentedMachineTypeIsValid(t *testing.T) {
	site := newSite(t)
	_, err := site.Create()
	require.NoError(t, err)
	path := filepath.Join(site.Dir, config.FileName)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	edited := regexp.MustCompile(`(?m)^# (machine_types|meter:|  )`).ReplaceAllString(string(text), "$1")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(edited, "large.yaml", "larkspur-large")), 0o600))
	loaded, err := config.Load(path)
	require.NoError(t, err)
	assert.Len(t, loaded.MachineTypes["h100-large"].Engines, 2)
}

func TestBadSettingsWriteNothing(t *testing.T) {
	site := newSite(t)
	site.ControllerHosts[1] = "c2:7000"
	_, err := site.Create()
	assert.ErrorContains(t, err, "controllers[1].name")
	assert.NoDirExists(t, site.Dir)
}

func TestCheckListsEveryProblem(t *testing.T) {
	site := newSite(t)
	_, err := site.Create()
	require.NoError(t, err)
	authority, err := pki.OpenAuthority(filepath.Join(site.Dir, "certs"))
	require.NoError(t, err)
	_, err = authority.Issue(pki.Peer{Role: pki.Gate, Name: "c1.example"}, time.Hour)
	require.NoError(t, err)
	_, err = authority.Issue(pki.Peer{Role: pki.Router, Name: "r1"}, -time.Hour)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(site.Dir, "credentials.yaml")))

	err = Check(io.Discard, filepath.Join(site.Dir, config.FileName))
	for _, want := range []string{"its certificate is for a gate", "r1.pem: x509: certificate has expired", "credentials.yaml is missing"} {
		assert.ErrorContains(t, err, want)
	}
}

func TestCheckPassesOnTheHostOfAGateThatEnrols(t *testing.T) {
	site := newSite(t)
	_, err := site.Create()
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(site.Dir, "certs")))
	require.NoError(t, os.Remove(filepath.Join(site.Dir, "credentials.yaml")))
	path := filepath.Join(site.Dir, config.FileName)
	require.ErrorContains(t, Check(io.Discard, path), "certificates")

	require.NoError(t, os.WriteFile(filepath.Join(site.Dir, gateJoinFile), []byte("EBBGATE_JOIN_TOKEN=x\n"), 0o600))
	assert.NoError(t, Check(io.Discard, path))
}
