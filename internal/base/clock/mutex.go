package clock

import "sync"

// Mutex is for a lock that is held during a call to another process. Under testing/synctest, fake time stands still while a goroutine
// waits for a sync.Mutex, and so the holder's call would never end. Time passes during a wait for this one. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits until the mutex is free.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock must follow Lock.
func (m *Mutex) Unlock() { <-m.held }
