package main

import (
	"cmp"
	"sync"
	"time"

	"cloud.google.com/go/datastore"
)

// A version is its update time plus an offset. That is zero unless the cluster has been restored
// or has had a wrong date, and then at least two hours. Go's library shows no update times.
type measuredOffset struct {
	sync.Mutex
	value    time.Duration
	measured time.Time
}

// versionOffset compares the version of a new write with its time, at most once a minute.
func (db *store) versionOffset() (time.Duration, error) {
	db.offset.Lock()
	defer db.offset.Unlock()
	if time.Since(db.offset.measured) < time.Minute {
		return db.offset.value, nil
	}
	key := datastore.NameKey("Clock", "last", nil)
	var clock struct{ Written time.Time }
	var version int64
	err := account{store: db}.transact(func(tx *txn) error {
		tx.putDated(key, &clock)
		return nil
	})
	err = cmp.Or(err, db.read(func(tx *txn) (err error) {
		version, err = groupVersion(tx, key)
		return cmp.Or(err, tx.Get(key, &clock))
	}))
	if err == nil {
		db.offset.measured = time.Now()
		if db.offset.value = time.UnixMicro(version).Sub(clock.Written); db.offset.value < time.Hour {
			db.offset.value = 0
		}
	}
	return db.offset.value, err
}
