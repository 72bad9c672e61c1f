package config

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/profiles"
)

// Machine describes the engines behind one gate.
type Machine struct {
	// PowerURL serves the accelerators' power readings. It is optional.
	PowerURL string `yaml:"power_url,omitempty"`
	// Labels, such as rack, select machines to cordon.
	Labels  map[string]string `yaml:"labels,omitempty"`
	Engines []Engine          `yaml:"engines,omitempty"`
}

// Gate is one gate's own entry: a machine type, and whatever differs from it.
type Gate struct {
	Type    string `yaml:"type,omitempty"`
	Machine `yaml:",inline"`
}

// Engine is one model server.
type Engine struct {
	// Name defaults to the gate's name, a slash and the engine's position.
	Name string `yaml:"name,omitempty"`
	// URL is the engine's root, without /v1.
	URL string `yaml:"url"`
	// Pool is one of the keys under models.
	Pool fleet.Pool `yaml:"pool"`
	// Role is prefill for a worker that only reads the pool's prompts.
	Role Role `yaml:"role,omitempty"`
	// Revision tells weights apart. An answer continues only on the same model and revision.
	Revision string `yaml:"revision,omitempty"`
	// Profile is a built-in profile's name, or a .yaml file from `ebbgate calibrate`.
	Profile string `yaml:"profile"`
	// GPUs are the indexes of its accelerators in the machine's power readings.
	GPUs []int `yaml:"gpus,omitempty,flow"`
	// AcceleratorIDs name its accelerators throughout the site, as a GPU's UUID does. Engines that share one give the same name.
	AcceleratorIDs []string `yaml:"accelerator_ids,omitempty,flow"`
	// OfType is set by Config.Gate if the engine is a machine type's. Its URL then leads to another engine from each host.
	OfType bool `yaml:"-"`
}

// Gate returns the machine behind the named gate: its entry under gates, laid
// over its machine type. machineType, if not empty, replaces the entry's type,
// and lets a gate with no entry join.
func (c *Config) Gate(name, machineType string) (Machine, error) {
	own := c.Gates[name]
	machineType = cmp.Or(machineType, own.Type)
	machine, known := c.MachineTypes[machineType]
	if machineType != "" && !known {
		return Machine{}, fmt.Errorf("machine_types: none is named %q", machineType)
	}
	if len(own.Engines) > 0 {
		machine.Engines = own.Engines
	}
	if len(machine.Engines) == 0 {
		return Machine{}, fmt.Errorf("gate %q has no engines: list it under gates, or pass --machine-type", name)
	}
	labels := map[string]string{}
	maps.Copy(labels, machine.Labels)
	maps.Copy(labels, own.Labels)
	engines := slices.Clone(machine.Engines)
	for i := range engines {
		engines[i].Name = cmp.Or(engines[i].Name, name+"/"+strconv.Itoa(i))
		engines[i].OfType = len(own.Engines) == 0
	}
	return Machine{PowerURL: cmp.Or(own.PowerURL, machine.PowerURL), Labels: labels, Engines: engines}, nil
}

// defaultPools puts an engine that names no pool in the large one, and reads the default pools' names in any case.
func (m Machine) defaultPools(models Models) {
	for i, engine := range m.Engines {
		lower := fleet.Pool(strings.ToLower(string(engine.Pool)))
		if _, listed := models[engine.Pool]; !listed && (lower == "" || lower == fleet.Large || lower == fleet.Small) {
			m.Engines[i].Pool = cmp.Or(lower, fleet.Large)
		}
	}
}

// resolveProfiles leaves the names of built-in profiles, which have no extension, alone.
func (m Machine) resolveProfiles(dir string) {
	for i, engine := range m.Engines {
		if filepath.Ext(engine.Profile) != "" {
			m.Engines[i].Profile = resolve(dir, engine.Profile)
		}
	}
}

func (c *Config) validateMachines(found *problems) {
	load := c.profileLoader(found)
	for _, name := range slices.Sorted(maps.Keys(c.MachineTypes)) {
		field, machine := "machine_types."+name, c.MachineTypes[name]
		found.check(len(machine.Engines) > 0, field+".engines", "needs at least one")
		machine.validate(found, field, c.Models, load)
		for i, engine := range machine.Engines {
			found.check(len(engine.AcceleratorIDs) == 0, fmt.Sprintf("%s.engines[%d].accelerator_ids", field, i),
				"would be the same on every machine of the type: give them under gates, or use power_url and gpus")
		}
	}
	c.validateWorkers(found)
	users := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(c.Gates)) {
		field, gate := "gates."+name, c.Gates[name]
		found.name(field, name)
		_, known := c.MachineTypes[gate.Type]
		found.check(gate.Type == "" || known, field+".type", "%q is not under machine_types", gate.Type)
		found.check(gate.Type != "" || len(gate.Engines) > 0, field, "needs a type or engines")
		gate.validate(found, field, c.Models, load)
		machine, _ := c.Gate(name, "") // why it has no engines is said above
		for _, part := range machine.sharedParts() {
			found.check(cmp.Or(users[part], name) == name, field, "has %s, and so has gate %s", part, users[part])
			users[part] = name
		}
	}
}

// profileLoader reads each profile once for a pool, and then checks it against the classes.
func (c *Config) profileLoader(found *problems) func(Engine) (model.Profile, error) {
	type use struct {
		profile string
		pool    fleet.Pool
	}
	loaded := map[use]model.Profile{}
	return func(engine Engine) (model.Profile, error) {
		profile, known := loaded[use{engine.Profile, engine.DeclaredPool()}]
		if known {
			return profile, nil
		}
		profile, err := profiles.Load(engine.Profile)
		if err == nil {
			loaded[use{engine.Profile, engine.DeclaredPool()}] = profile
			checkTargets(found, c.ClassTable(), engine.DeclaredPool(), &profile)
		}
		return profile, err
	}
}

// place is where a URL leads, however it is spelled, and whether that is the gate's own machine.
func place(text string) (where string, local bool) {
	parsed, err := url.Parse(text)
	if err != nil {
		return text, true
	}
	host := strings.ToLower(parsed.Hostname())
	local = host == "" || host == "localhost" || host == "0.0.0.0" || net.ParseIP(host).IsLoopback()
	if host == "localhost" || host == "0.0.0.0" {
		host = "127.0.0.1"
	}
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	return net.JoinHostPort(host, port) + strings.TrimSuffix(strings.TrimRight(parsed.Path, "/"), "/v1"), local
}

// Place is where the engine's URL leads, however it is spelled, and whether that is a loopback address.
func (e *Engine) Place() (where string, loopback bool) { return place(e.URL) }

// sharedParts names the engines and accelerators that another gate could also reach.
func (m Machine) sharedParts() (parts []string) {
	exporter, localExporter := place(m.PowerURL)
	for _, engine := range m.Engines {
		if where, local := place(engine.URL); !local {
			parts = append(parts, "the engine at "+where)
		}
		for _, gpu := range engine.GPUs {
			if !localExporter {
				parts = append(parts, fmt.Sprintf("gpu %d of %s", gpu, exporter))
			}
		}
	}
	return parts
}

func (m Machine) validate(found *problems, field string, models Models, load func(Engine) (model.Profile, error)) {
	if m.PowerURL != "" {
		found.url(field+".power_url", m.PowerURL)
	}
	urls, names, gpus := map[string]bool{}, map[string]bool{}, map[int]bool{}
	for i, engine := range m.Engines {
		field := fmt.Sprintf("%s.engines[%d]", field, i)
		found.url(field+".url", engine.URL)
		where, _ := place(engine.URL)
		found.check(engine.URL == "" || !urls[where], field+".url", "is used twice, so the engine would get twice its limit")
		found.check(engine.Name == "" || !names[engine.Name], field+".name", "%q is used twice", engine.Name)
		urls[where], names[engine.Name] = true, true
		if pools := models.Pools(); slices.Contains(pools, engine.Pool) {
			found.check(len(models[engine.Pool]) > 0, field+".pool", "is %s, but models.%[1]s is empty", engine.Pool)
		} else {
			found.check(false, field+".pool", "unknown pool %q: use one of %s, or add it under models", engine.Pool, pools)
		}
		for _, gpu := range engine.GPUs {
			found.check(gpu >= 0 && !gpus[gpu], field+".gpus", "%d is negative or used twice", gpu)
			gpus[gpu] = true
		}
		if engine.Profile == "" {
			found.check(false, field+".profile", "must name a profile; `ebbgate calibrate` writes one")
			continue
		}
		profile, err := load(engine)
		found.add(field+".profile", err)
		if err != nil {
			continue
		}
		checkRanks(found, field+".profile", &profile)
		found.check(len(engine.GPUs) == 0 || len(engine.GPUs) == profile.Accelerators, field+".gpus",
			"lists %d, but profile %q is for %d accelerators", len(engine.GPUs), profile.Name, profile.Accelerators)
		ids := slices.Compact(slices.Sorted(slices.Values(engine.AcceleratorIDs)))
		found.check(len(ids) == 0 || len(ids) == len(engine.AcceleratorIDs) && len(ids) == profile.Accelerators && ids[0] != "",
			field+".accelerator_ids", "needs a different name for each of the %d accelerators of profile %q", profile.Accelerators, profile.Name)
	}
}
