package registrar

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// A page of a diary is a heading and then lines. Each is a record: its length, its CRC-32, and CBOR.

const (
	pageFormat        = 1
	recordHeaderBytes = 8
	// touchSlack is how much later than its last line a page may have been changed, and still be taken for untouched.
	touchSlack = time.Second
)

// boot is clock.Boot, but for tests.
var boot = clock.Boot

// heading begins a page.
type heading struct {
	Format int
	// Page names it, and Follows the one before, or is 0.
	Page, Follows uint64
	// File is the one in which it was begun. A copy has another.
	File uint64
	// Address is its writer's.
	Address string `cbor:",omitempty"`
	// The host's boot, with its age and the wall clock at the page's start. Other times count from that start.
	Boot   string
	Uptime time.Duration
	UnixMS int64
	// Since is the time from which the diary has every seal.
	Since time.Duration
	// Memory has the processes whose every seal it has.
	Memory plan.Memory `cbor:",omitempty"`

	sinceS, begunS float64
}

// line has a key's memo or the registrar's standing, as it was At some time.
type line struct {
	At       time.Duration
	Legacy   *attempt.Legacy   `cbor:",omitempty"`
	Standing *attempt.Standing `cbor:",omitempty"`

	// atS is that time on this process's clock.
	atS float64
}

func newHeading(clk clock.Clock, sinceS float64, page, follows, file uint64) heading {
	h := heading{Format: pageFormat, Page: page, Follows: follows, File: file, UnixMS: time.Now().UnixMilli()}
	h.Boot, h.Uptime = boot()
	h.sinceS, h.begunS = sinceS, clk.NowS()
	h.Since = clk.Real(sinceS - h.begunS)
	return h
}

func (h *heading) encode(data []byte, lines []line, clk clock.Clock) []byte {
	for _, next := range lines {
		next.At = clk.Real(next.atS - h.begunS)
		data = appendRecord(data, next)
	}
	return data
}

func appendRecord(data []byte, value any) []byte {
	body, _ := cbor.Marshal(value) // these types always can be
	data = binary.BigEndian.AppendUint32(data, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(body)), body...)
}

func cutRecord(data []byte, value any) (rest []byte, ok bool) {
	if len(data) < recordHeaderBytes || int(binary.BigEndian.Uint32(data)) > len(data)-recordHeaderBytes {
		return nil, false
	}
	end := recordHeaderBytes + int(binary.BigEndian.Uint32(data))
	body := data[recordHeaderBytes:end]
	return data[end:], crc32.ChecksumIEEE(body) == binary.BigEndian.Uint32(data[4:]) && cbor.Unmarshal(body, value) == nil
}

// past is what earlier processes have left. It has every seal since sinceS.
type past struct {
	memos    map[attempt.Key]line
	standing attempt.Standing
	sinceS   float64
	memory   plan.Memory
	// vacated is the last one's Address, if the file is its own and it has let go of it.
	vacated string
}

// page is one that has been read. It is whole if it has all that its writer wrote.
type page struct {
	heading
	lines []line
	whole bool
	// vacant is set if it is no copy, and its writer has gone.
	vacant bool
	// Its writer had done by endedAt, and the file was last changed at changedAt.
	endedAt, changedAt time.Time
}

// read trusts a diary to have no gap only if the host has not rebooted, its writer has gone, and it is neither damaged nor a restored copy.
func read(path string, clk clock.Clock, ownBoot uint64) past {
	nowS := clk.NowS()
	found := past{memos: map[attempt.Key]line{}, sinceS: nowS}
	earlier, latest := readPage(path+earlierPage, clk), readPage(path, clk)
	follows := latest.Follows != 0 && latest.Follows == earlier.Page
	dir, err := os.Stat(filepath.Dir(filepath.Dir(path))) // it may have been moved away and back
	if latest.whole && err == nil && !changedAt(dir).After(latest.endedAt) && !latest.changedAt.After(latest.endedAt) &&
		(latest.Follows == 0 || follows && earlier.whole) {
		found.sinceS, found.memory = latest.sinceS, latest.Memory
	}
	if latest.vacant {
		found.vacated = latest.Address
	}
	if !follows && latest.Page != 0 {
		earlier.lines = nil
	}
	for _, next := range append(earlier.lines, latest.lines...) {
		switch {
		case next.Standing != nil:
			found.standing = *next.Standing
		case next.Legacy != nil && next.atS > nowS-attempt.RememberS:
			found.memos[next.Legacy.Key] = next
		}
	}
	if found.standing.Leaving || found.sinceS >= nowS {
		found.sinceS, found.standing = nowS, found.standing.AfterGap()
	}
	found.memory = found.memory.With(ownBoot)
	return found
}

func readPage(path string, clk clock.Clock) (p page) {
	file, err := os.Open(path)
	if err != nil {
		return p
	}
	defer file.Close()
	free := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
	data, err := io.ReadAll(file)
	data, ok := cutRecord(data, &p.heading)
	if !ok || p.Format != pageFormat {
		return page{}
	}
	var last time.Duration
	for ok && len(data) > 0 {
		var next line
		if data, ok = cutRecord(data, &next); ok {
			p.lines, last = append(p.lines, next), max(last, next.At)
		}
	}
	id, uptime := boot()
	age, sameBoot := uptime-p.Uptime, id != "" && id == p.Boot
	if !sameBoot {
		age = time.Since(time.UnixMilli(p.UnixMS))
		if id != "" { // the wall clock may have stepped, and a seal had better last too long
			age = min(age, last+uptime)
		}
	}
	begunS := clk.NowS() - clk.Seconds(max(age, last))
	p.sinceS = begunS + clk.Seconds(p.Since)
	for at := range p.lines {
		p.lines[at].atS = begunS + clk.Seconds(p.lines[at].At)
	}
	info, statErr := file.Stat()
	p.vacant = statErr == nil && free && fileIDOf(info) == p.File
	p.whole = p.vacant && ok && err == nil && sameBoot && info.Mode().Perm() != spoiledMode
	if p.whole {
		p.endedAt, p.changedAt = time.UnixMilli(p.UnixMS).Add(last+touchSlack), changedAt(info)
	}
	return p
}

func fileIDOf(info fs.FileInfo) uint64 {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return stat.Ino
	}
	return 0
}
