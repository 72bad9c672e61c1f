package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/textfile"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/lab/local"
)

// The exit codes of the operator's verbs. After 1, nothing was recorded.
const (
	exitShortfall   = 3
	exitUnknown     = 4
	exitUnconfirmed = 5
)

// operator holds the flags that all of the operator's verbs share.
type operator struct {
	dir, configPath, tokenFile, caFile string
	controllers                        []string
	json                               bool
	// mayRepeat is set for a call that names what it changes, and so may repeat one whose outcome was unknown.
	mayRepeat bool
}

// command completes an operator's verb.
func (o *operator) command(cmd *cobra.Command, run func(*cobra.Command, *api.Client, []string) error) *cobra.Command {
	cmd.GroupID = groupOperate
	flags := cmd.Flags()
	flags.BoolVar(&o.json, "json", false, "print JSON")
	flags.StringVar(&o.dir, "dir", "", "the directory of a running ebbgate up, also set by EBBGATE_DIR")
	flags.StringSliceVar(&o.controllers, "controllers", nil,
		"controllers' URLs, also set by EBBGATE_CONTROLLERS (default: those in the site config)")
	flags.StringVar(&o.tokenFile, "token-file", "", "a file that holds the operator's token (default: the token in EBBGATE_TOKEN)")
	flags.StringVar(&o.caFile, "ca-file", os.Getenv("EBBGATE_CA_FILE"), "PEM certificates to trust for https, also set by EBBGATE_CA_FILE")
	node.RegisterConfigPath(flags, &o.configPath)
	cmd.MarkFlagsMutuallyExclusive("dir", "controllers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := o.client(cmd.Flags().Changed("config"))
		if err == nil {
			err = run(cmd, client, args)
		} else {
			err = o.doubt(err)
		}
		problem, failed := errors.AsType[*api.Error](err)
		if _, hasCode := errors.AsType[exitError](err); !failed || hasCode {
			return err
		}
		if o.json {
			_ = printJSON(cmd.OutOrStdout(), problem)
		}
		if problem.Outcome == api.Unknown {
			return exitError{err, exitUnknown}
		}
		return err
	}
	return cmd
}

// doubt makes a failure's outcome unknown if the call may repeat an earlier one, which may have been recorded.
func (o *operator) doubt(err error) error {
	if o.mayRepeat {
		return api.Doubt(err)
	}
	return err
}

// namesItsSubject is the PreRun of a verb whose argument, if it has one, is what it changes.
func (o *operator) namesItsSubject(_ *cobra.Command, args []string) { o.mayRepeat = len(args) > 0 }

func (o *operator) client(configGiven bool) (*api.Client, error) {
	urls, token, err := o.find(configGiven)
	if err != nil {
		return nil, err
	}
	for _, text := range urls {
		if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a controller's URL, such as https://controller-1:7400", text)
		}
	}
	if o.tokenFile != "" {
		token, err = textfile.ReadSecret(o.tokenFile)
		if err != nil {
			return nil, err
		}
	}
	if token == "" {
		return nil, errors.New("no token: set EBBGATE_TOKEN, or give --token-file")
	}
	transport, err := api.Trusting(o.caFile)
	return api.NewClient(urls, token, &http.Client{Transport: transport}), err
}

// find takes flags before the environment, so that a stale variable never redirects a command.
func (o *operator) find(configGiven bool) (urls []string, token string, err error) {
	dir, urls := o.dir, o.controllers
	if dir == "" && len(urls) == 0 && !configGiven {
		dir = os.Getenv("EBBGATE_DIR")
		urls = strings.Fields(strings.ReplaceAll(os.Getenv("EBBGATE_CONTROLLERS"), ",", " "))
		if dir != "" && len(urls) > 0 {
			return nil, "", errors.New("both EBBGATE_DIR and EBBGATE_CONTROLLERS are set: unset one")
		}
	}
	if dir != "" {
		return findLocal(dir)
	}
	token = strings.TrimSpace(os.Getenv("EBBGATE_TOKEN"))
	if len(urls) > 0 {
		return urls, token, nil
	}
	urls, err = config.ControllerURLs(o.configPath)
	if errors.Is(err, fs.ErrNotExist) && !configGiven {
		return nil, "", errors.New("say where the site is: --dir for a local cluster, --controllers, or --config")
	}
	return urls, token, err
}

func findLocal(dir string) (urls []string, token string, err error) {
	manifest, err := readManifest(filepath.Join(dir, local.ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", cmp.Or(askForSite(dir), fmt.Errorf("no cluster is up in %s: %w", dir, err))
	}
	return local.EndpointURLs(manifest.Controllers), cmp.Or(manifest.OperatorToken, os.Getenv("EBBGATE_TOKEN")), err
}

// askForSite returns nil unless dir is the top directory of a local fleet.
func askForSite(dir string) error {
	sites, _ := local.PreviousSites(dir) // a directory whose state cannot be read has no sites to name
	if len(sites) == 0 {
		return nil
	}
	dirs := make([]string, len(sites))
	for at, site := range sites {
		dirs[at] = filepath.Join(dir, site.Site)
	}
	return fmt.Errorf("%s holds a fleet, so give --dir one of its sites: %s. To see them all, run: ebbgate status --fleet --dir %s",
		dir, strings.Join(dirs, ", "), dirs[0])
}

// print writes value as JSON, or else as describe does.
func (o *operator) print(cmd *cobra.Command, value any, describe func(io.Writer)) error {
	if o.json {
		return printJSON(cmd.OutOrStdout(), value)
	}
	describe(cmd.OutOrStdout())
	return nil
}

// printRecorded is print for a change that was recorded, so that a failure to write does not say otherwise.
func (o *operator) printRecorded(cmd *cobra.Command, value any, describe func(io.Writer)) error {
	if err := o.print(cmd, value, describe); err != nil {
		return exitError{fmt.Errorf("the change is recorded, but cannot be printed: %w", err), exitUnconfirmed}
	}
	return nil
}
