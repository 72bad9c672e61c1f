package registrar

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

var theKey = attempt.Key{1}

func TestARegistrarKeepsTheFirstPointerUntilItIsNamedAsDead(t *testing.T) {
	r := Open(Options{Clock: clock.New(1)})
	first, second := &attempt.Pointer{Run: 1}, &attempt.Pointer{Run: 2}
	assert.Nil(t, r.Vote(&attempt.Claim{Key: theKey}).Pointer)
	assert.Equal(t, first, r.Vote(&attempt.Claim{Key: theKey, Pointer: first}).Pointer)
	assert.Equal(t, first, r.Vote(&attempt.Claim{Key: theKey, Pointer: second, Replaces: []attempt.RunID{3}}).Pointer)
	assert.Equal(t, second, r.Vote(&attempt.Claim{Key: theKey, Pointer: second, Replaces: []attempt.RunID{1}}).Pointer)
	assert.Equal(t, second, r.Vote(&attempt.Claim{Key: theKey, Pointer: first}).Pointer, "a late claim for the dead run")
}

func TestAPointerOutlastsItsKeptAnswerAndIsThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for claimedS := 0.0; claimedS < 2*attempt.RememberS; claimedS += 7 {
			r, lastSeenS := Open(Options{Clock: clock.New(1)}), 0.0
			for nowS := 0.0; nowS < claimedS+3*attempt.RememberS; nowS++ {
				claim := &attempt.Claim{Key: theKey}
				if nowS == claimedS {
					claim.Pointer = &attempt.Pointer{Run: 1}
				}
				if r.Vote(claim).Pointer != nil {
					lastSeenS = nowS
				}
				time.Sleep(time.Second)
			}
			assert.GreaterOrEqual(t, lastSeenS-claimedS, attempt.RememberS)
			assert.LessOrEqual(t, lastSeenS-claimedS, 2*attempt.RememberS+2)
		}
	})
}

func onDisk(t *testing.T) Options {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("a reboot cannot be told from a restart")
	}
	certs := t.TempDir()
	authority, err := pki.CreateAuthority(certs)
	require.NoError(t, err)
	_, err = authority.Issue(pki.Peer{Role: pki.Gate, Name: "g"}, time.Hour)
	require.NoError(t, err)
	identity, err := pki.Load(certs, "g")
	require.NoError(t, err)
	return Options{Dir: t.TempDir(), Identity: identity, Clock: clock.New(1), Log: slog.New(slog.DiscardHandler)}
}

func seal(r *Registrar, key attempt.Key) *attempt.Claimed {
	return r.Vote(&attempt.Claim{
		Verb: attempt.Close, Key: key, Pointer: &attempt.Pointer{Run: 7}, Membership: attempt.Membership{Changed: 2, Numbering: 1, Revision: 2},
	})
}

// crash ends a registrar with no last word, so that lines which are not yet written never are.
func crash(r *Registrar) {
	r.diary.mu.Lock()
	r.diary.closed = true
	r.diary.release()
	r.diary.mu.Unlock()
	r.Close()
}

// recall returns what the next process knows of theKey, and whether it takes its knowledge to go back before its start.
func recall(options Options) (sealed, unbroken bool) {
	beforeS := options.Clock.NowS()
	r := Open(options)
	defer r.Close()
	vote := r.Vote(&attempt.Claim{Key: theKey})
	return vote.Seal != nil && vote.Seal.Run == 7, vote.UpS > options.Clock.NowS()-beforeS
}

// aged has run for long enough that its age cannot be taken for a new one's.
func aged(options Options) *Registrar {
	r := Open(options)
	time.Sleep(50 * time.Millisecond)
	return r
}

func TestSealsAndTheLatestRosterOutliveCrashes(t *testing.T) {
	options := onDisk(t)
	r := aged(options)
	require.NotNil(t, seal(r, theKey))
	crash(r)
	for range 2 {
		sealed, unbroken := recall(options)
		assert.True(t, sealed)
		assert.True(t, unbroken)
	}
	r = Open(options)
	defer r.Close()
	assert.True(t, r.Vote(&attempt.Claim{Key: theKey, Membership: attempt.Membership{Changed: 1, Numbering: 1, Revision: 1}}).Stale)
}

func TestALineThatWaitedForASlowDiskLeavesNoGap(t *testing.T) {
	options := onDisk(t)
	r := aged(options)
	seal(r, theKey)
	time.Sleep(touchSlack + 100*time.Millisecond)
	require.True(t, r.diary.flush(r.diary.add(line{atS: options.Clock.NowS() - 1.1})))
	crash(r)
	_, unbroken := recall(options)
	assert.True(t, unbroken)
}

func TestAMemoryGoesOnUntilSealsMayHaveBeenLost(t *testing.T) {
	options := onDisk(t)
	restart := func() (boots []uint64) {
		options.Boot++
		r := aged(options)
		defer crash(r)
		memory := seal(r, theKey).Memory
		assert.Equal(t, memory, r.About(report.About{}).Began)
		for boot := range options.Boot + 1 {
			if memory.Has(boot) {
				boots = append(boots, boot)
			}
		}
		r.Leave()
		return boots
	}
	assert.Equal(t, [][]uint64{{1}, {1, 2}}, [][]uint64{restart(), restart()})
	boot = func() (string, time.Duration) { return "another", 0 }
	t.Cleanup(func() { boot = clock.Boot })
	assert.Equal(t, [][]uint64{{3}, {3, 4}}, [][]uint64{restart(), restart()})
	options.Dir = t.TempDir()
	assert.Equal(t, []uint64{5}, restart())
}

func TestADiaryThatMayHaveAGapIsUsedButNotTrusted(t *testing.T) {
	for name, spoil := range map[string]func(t *testing.T, path string, data []byte){
		"a reboot": func(t *testing.T, _ string, _ []byte) {
			t.Helper()
			boot = func() (string, time.Duration) { return "another", 0 }
			t.Cleanup(func() { boot = clock.Boot })
		},
		"a torn line": func(t *testing.T, path string, data []byte) {
			t.Helper()
			require.NoError(t, os.WriteFile(path, append(data, 0, 0, 1), 0o600))
		},
		"a process that could only mark it": func(t *testing.T, path string, _ []byte) {
			t.Helper()
			require.NoError(t, os.Chmod(path, spoiledMode))
		},
		"a copy": func(t *testing.T, path string, data []byte) {
			t.Helper()
			require.NoError(t, os.WriteFile(path+"2", data, 0o600))
			require.NoError(t, os.Rename(path+"2", path))
		},
		"a backup written over it": func(t *testing.T, path string, data []byte) {
			t.Helper()
			time.Sleep(touchSlack + 50*time.Millisecond)
			require.NoError(t, os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := onDisk(t)
			r := aged(options)
			seal(r, theKey)
			crash(r)
			data, err := os.ReadFile(r.diary.path)
			require.NoError(t, err)
			spoil(t, r.diary.path, data)
			sealed, unbroken := recall(options)
			assert.True(t, sealed)
			assert.False(t, unbroken)
		})
	}
}

func TestAProcessWhoseDiaryWasTakenLeavesNoneToTrust(t *testing.T) {
	options := onDisk(t)
	first := aged(options)
	_, unbroken := recall(options)
	assert.False(t, unbroken, "the first may still write")
	time.Sleep(50 * time.Millisecond)
	require.NotNil(t, seal(first, theKey))
	crash(first)
	_, unbroken = recall(options)
	assert.False(t, unbroken)
}

func TestARegistrarWithNowhereToWriteStillVotes(t *testing.T) {
	options := onDisk(t)
	require.NoError(t, os.WriteFile(filepath.Join(options.Dir, "keys"), nil, 0o600))
	r := Open(options)
	defer r.Close()
	assert.NotNil(t, seal(r, theKey))
}

func TestSealsThatWereWrittenOutlastAFailedWrite(t *testing.T) {
	options := onDisk(t)
	r := aged(options)
	seal(r, theKey)
	r.diary.mu.Lock()
	r.diary.file.Close()
	r.diary.mu.Unlock()
	require.NotNil(t, seal(r, attempt.Key{2}))
	crash(r)
	sealed, unbroken := recall(options)
	assert.True(t, sealed)
	assert.False(t, unbroken)
}

func TestADiaryKeepsTwoPages(t *testing.T) {
	options := onDisk(t)
	r := aged(options)
	turn := func(key attempt.Key) {
		r.diary.mu.Lock()
		r.diary.begunS -= attempt.RememberS
		r.diary.mu.Unlock()
		seal(r, key)
	}
	turn(attempt.Key{2})
	turn(theKey)
	seal(r, attempt.Key{3})
	crash(r)
	found := read(r.diary.path, options.Clock, 0)
	assert.NotContains(t, found.memos, attempt.Key{2})
	assert.Contains(t, found.memos, theKey)
	assert.Contains(t, found.memos, attempt.Key{3})
	assert.Less(t, found.sinceS, r.diary.heading.begunS)

	require.NoError(t, os.Remove(r.diary.path+earlierPage))
	_, unbroken := recall(options)
	assert.False(t, unbroken)
}

// A gate that has left would otherwise get a seal after its last list.
func TestALegacyThatComesByAnOldRosterIsNotTaken(t *testing.T) {
	r := Open(Options{Clock: clock.New(1)})
	seal(r, attempt.Key{2})
	legacy := &attempt.Legacy{Key: theKey, Seal: &attempt.Seal{}, Membership: attempt.Membership{Changed: 1, Numbering: 1, Revision: 1}}
	assert.False(t, r.Inherit(legacy))
	legacy.Membership.Revision = 3
	assert.True(t, r.Inherit(legacy))
}

// sealedAfterReboot reports whether a gate has a seal a minute after a boot, by which its wall clock has moved so far.
func sealedAfterReboot(t *testing.T, moved time.Duration) bool {
	options := onDisk(t)
	r := Open(options)
	seal(r, theKey)
	crash(r)
	data, err := os.ReadFile(r.diary.path)
	require.NoError(t, err)
	var before heading
	lines, _ := cutRecord(data, &before)
	before.UnixMS -= moved.Milliseconds()
	require.NoError(t, os.WriteFile(r.diary.path, append(appendRecord(nil, before), lines...), 0o600))
	boot = func() (string, time.Duration) { return "another", time.Minute }
	defer func() { boot = clock.Boot }()
	sealed, _ := recall(options)
	return sealed
}

func TestASealOutlastsARebootAtWhichTheClockSteps(t *testing.T) {
	assert.True(t, sealedAfterReboot(t, time.Hour))
}

func TestSealsLapseWhileAGatesHostReboots(t *testing.T) {
	sealed := sealedAfterReboot(t, 5*time.Minute)
	knownbug.Expect(t, "X4304", func(t knownbug.T) { assert.False(t, sealed) })
}

func TestAGateThatHasLeftTheRosterComesBackAsNew(t *testing.T) {
	options := onDisk(t)
	r := aged(options)
	seal(r, theKey)
	r.Leave()
	crash(r)
	sealed, unbroken := recall(options)
	assert.True(t, sealed)
	assert.False(t, unbroken)
}

func TestADiaryFollowsTheAuthorityOfARunningGate(t *testing.T) {
	options, next := onDisk(t), pkitest.New(t).Identity(pki.Gate, "g")
	r := aged(options)
	require.NotNil(t, seal(r, theKey))
	close(r.diary.stop)
	r.diary.writer.Wait()
	r.diary.Identity, r.diary.stop, options.Identity = next, make(chan struct{}), next // as after a renewal
	r.diary.writer.Go(r.diary.keepUp)
	require.Eventually(t, func() bool { return len(read(r.diary.pathFor(next.Site()), options.Clock, 0).memos) > 0 }, 20*time.Second, 20*time.Millisecond)
	seal(r, attempt.Key{2})
	crash(r)
	sealed, unbroken := recall(options)
	assert.True(t, sealed)
	assert.True(t, unbroken)
}

func TestAfterAGapARegistrarStillRefusesAnOldRosterAndVouchesForNone(t *testing.T) {
	options, latest := onDisk(t), attempt.Membership{Changed: 2, Numbering: 1, Revision: 2}
	options.Address = "before:1"
	vouches := func(r *Registrar, ledAgeS float64) bool {
		return r.Vote(&attempt.Claim{Verb: attempt.Count, Membership: latest, LedAgeS: ledAgeS}).Latest
	}
	r := aged(options)
	require.True(t, vouches(r, 0.01))
	assert.Empty(t, read(r.diary.path, options.Clock, 0).vacated, "it still runs")
	crash(r)
	r = Open(options)
	assert.True(t, vouches(r, 0))
	crash(r)
	boot = func() (string, time.Duration) { return "another", 0 }
	defer func() { boot = clock.Boot }()
	options.Address = "after:1"
	r = aged(options)
	defer r.Close()
	assert.True(t, r.Vote(&attempt.Claim{Key: theKey, Membership: attempt.Membership{Changed: 1, Numbering: 1, Revision: 1}}).Stale)
	assert.False(t, vouches(r, 0))
	assert.False(t, vouches(r, 1000), "that plan is from before the gap")
	assert.True(t, vouches(r, 0.01))
	assert.Equal(t, "before:1", r.About(report.About{}).Vacated)
}

func TestARegistrarThatHasResignedSaysWhetherItIsLeaving(t *testing.T) {
	r := Open(Options{Clock: clock.New(1)})
	r.Resign()
	assert.Nil(t, seal(r, theKey))
	r.Leave()
	assert.Equal(t, &attempt.Claimed{Leaving: true}, seal(r, theKey))
}

func TestADiaryOutlastsAChangeOfAuthority(t *testing.T) {
	options, old, next := onDisk(t), pkitest.New(t), pkitest.New(t)
	options.Identity = old.Identity(pki.Gate, "g")
	r := aged(options)
	require.NotNil(t, seal(r, theKey))
	r.Close()

	first, alone := options.Identity, next.Identity(pki.Gate, "g")
	var both []byte
	for _, site := range []*pkitest.Site{next, old} {
		authority, err := os.ReadFile(filepath.Join(site.Dir, "ca.crt"))
		require.NoError(t, err)
		both = append(both, authority...)
	}
	require.NoError(t, os.WriteFile(filepath.Join(next.Dir, "ca.crt"), both, 0o600))
	between, err := pki.Load(next.Dir, "g")
	require.NoError(t, err)
	for _, options.Identity = range []*pki.Identity{between, alone} {
		sealed, unbroken := recall(options)
		assert.True(t, sealed)
		assert.True(t, unbroken)
	}
	options.Identity = first
	_, unbroken := recall(options)
	assert.False(t, unbroken, "its first diary has missed what came since")
}

// hang stops the diary's writes, from one that is about another key.
func hang(t *testing.T, r *Registrar) (mend func()) {
	t.Helper()
	r.diary.mu.Lock()
	r.Vote(&attempt.Claim{Key: attempt.Key{9}, Pointer: &attempt.Pointer{Run: 9}})
	mend = sync.OnceFunc(r.diary.mu.Unlock)
	t.Cleanup(mend)
	return mend
}

func TestOnlyWhatNeedsAHungDiskWaitsForIt(t *testing.T) {
	r := Open(onDisk(t))
	t.Cleanup(r.Close)
	require.NotNil(t, seal(r, theKey))
	hang(t, r)
	for name, ask := range map[string]func() bool{
		"a seal that is written": func() bool { return seal(r, theKey) != nil },
		"an answer's new place":  func() bool { return r.Inherit(&attempt.Legacy{Key: attempt.Key{2}, Pointer: &attempt.Pointer{Run: 2}}) },
	} {
		assert.Eventually(t, ask, 5*time.Second, time.Millisecond, name)
	}
	r.Vote(&attempt.Claim{Key: theKey, Membership: attempt.Membership{Numbering: 1, Revision: 3}})
	assert.Less(t, r.About(report.About{}).Roster.Revision, uint64(3), "its next process would not know of that roster")
}

func TestARegistrarWithAHungDiskGivesNewKeysNoVoteAndSaysSo(t *testing.T) {
	r := Open(onDisk(t))
	t.Cleanup(r.Close)
	votes := func() bool {
		return r.Vote(&attempt.Claim{Key: theKey, Pointer: &attempt.Pointer{Run: 1, Turn: 1}}) != nil
	}
	mend := hang(t, r)
	require.Eventually(t, func() bool { return !votes() }, 30*time.Second, 20*time.Millisecond)
	assert.NotEmpty(t, r.About(report.About{}).Problems)
	mend()
	require.Eventually(t, votes, 30*time.Second, 20*time.Millisecond)
}

func TestAGateThatALeaderHeardStopVouchesForNoRosterWhenItComesBack(t *testing.T) {
	options := onDisk(t)
	vouches := func(r *Registrar, ledAgeS float64) bool {
		return r.Vote(&attempt.Claim{Verb: attempt.Count, Membership: attempt.Membership{Numbering: 1, Revision: 2}, LedAgeS: ledAgeS}).Latest
	}
	r := aged(options)
	require.True(t, vouches(r, 0.01))
	r.StopVouching()
	assert.False(t, vouches(r, 0.01))
	r.Close()
	r = aged(options)
	defer r.Close()
	assert.False(t, vouches(r, 0))
	assert.True(t, vouches(r, 0.01))
}
