package values

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/values/erasure"
)

// savedFiles each have a SHA-256, and then the JSON of a saved. The second has only the settings, in case the first is damaged.
var savedFiles = []string{"erasure", "erasure.copy"}

// forever is the wait of a folder whose settings are lost, since the owner may have chosen any.
const forever = 100 * 365 * 24 * time.Hour

// saved is what a folder remembers besides its values.
type saved struct {
	Settings  Settings
	Running   time.Duration
	Countdown erasure.Countdown
	// MarksCached is false in a file of the builds whose labels did not say which values were fetched on demand.
	MarksCached bool
	// Sources is nil in a file of the builds that kept only the settings in force.
	Sources *sources
	// CountedUpTo is the position in the log up to which Countdown has taken in the writes.
	CountedUpTo uint32 `json:",omitzero"`
	// JudgedUpTo is the log up to which Countdown has taken in the changes of verdict. It is nil in a file of the builds that ignored those.
	JudgedUpTo *Prefix `json:",omitempty"`
	// RenewedAtMs is when each keeper of the device's own values last vouched for one. A keeper that it lacks counts as just heard.
	RenewedAtMs map[op.Key]int64 `json:",omitempty"`
}

// sources says where a folder's settings come from. A zero stands for no word on that setting.
type sources struct {
	// Chosen is what the owner has given this folder, and Restored what the device's backups have brought.
	Chosen, Restored Settings
	// Left is the settings in the backup of Predecessor that has filled the folder. They count as restored once the folder has that key.
	Left        Settings
	Predecessor op.Key `json:",omitzero"`
}

var defaults = Settings{EraseAfter: defaultEraseAfter, QuotaBytes: defaultQuota}

// settings lets no backup shorten the wait, since the owner may have raised the wait after the backup.
func (s sources) settings() Settings {
	s.Restored.EraseAfter = max(s.Restored.EraseAfter, defaultEraseAfter)
	return s.Chosen.or(s.Restored).or(defaults)
}

// distrustWait has the wait that a copied folder remembers count only as restored. Given is this run's choice, or zero.
func (s *sources) distrustWait(given time.Duration) {
	s.Restored.EraseAfter, s.Chosen.EraseAfter = cmp.Or(s.Chosen.EraseAfter, s.Restored.EraseAfter), given
}

// sourcesOf takes each setting that is not the default for the owner's choice.
func sourcesOf(s Settings) *sources {
	if s.EraseAfter == defaults.EraseAfter {
		s.EraseAfter = 0
	}
	if s.QuotaBytes == defaults.QuotaBytes {
		s.QuotaBytes = 0
	}
	return &sources{Chosen: s}
}

var errDamaged = errors.New("the file is damaged")

func readSaved(folder disk.FS, name string) (s saved, err error) {
	b, err := disk.ReadFile(folder, name)
	if err != nil {
		return s, err
	}
	if len(b) <= sha256.Size || sha256.Sum256(b[sha256.Size:]) != [sha256.Size]byte(b) || json.Unmarshal(b[sha256.Size:], &s) != nil {
		return saved{}, errDamaged
	}
	return s, nil
}

func writeSaved(folder disk.FS, name string, text []byte) error {
	sum := sha256.Sum256(text)
	return disk.WriteFile(folder, name, append(sum[:], text...))
}

// recall returns what a folder remembers, with some settings in place of the last. It fails rather than guess at a file that may be readable later.
// IsStale says that the files have yet to get those settings.
func recall(folder disk.FS, chosen Settings) (s saved, isStale bool, err error) {
	s, err = readSaved(folder, savedFiles[0])
	spare, spareErr := readSaved(folder, savedFiles[1])
	last := s.Settings
	if err != nil && spareErr == nil {
		s = spare
	} else if err != nil {
		for _, err := range []error{err, spareErr} {
			if err == errDamaged {
				s.Settings.EraseAfter = forever
			} else if !errors.Is(err, fs.ErrNotExist) {
				return s, false, fmt.Errorf("reading the settings for values: %w", err)
			}
		}
	}
	s.MarksCached = s.MarksCached || s.Settings.CacheBytes <= 0
	before := *cmp.Or(s.Sources, sourcesOf(s.Settings))
	s.Sources = new(before)
	s.Sources.Chosen = chosen.or(before.Chosen)
	s.Settings = s.Sources.settings()
	return s, *s.Sources != before || s.Settings != last || s.Settings != spare.Settings, nil
}

// remember writes both files.
func remember(folder disk.FS, s saved) error {
	for i, contents := range []saved{s, {Settings: s.Settings, MarksCached: true, Sources: s.Sources}} {
		text, err := json.Marshal(contents)
		if err == nil {
			err = writeSaved(folder, savedFiles[i], text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// or fills in each zero from other settings.
func (s Settings) or(other Settings) Settings {
	return Settings{
		EraseAfter: cmp.Or(s.EraseAfter, other.EraseAfter),
		QuotaBytes: cmp.Or(s.QuotaBytes, other.QuotaBytes),
		CacheBytes: cmp.Or(s.CacheBytes, other.CacheBytes),
	}
}

// SaveSettings has a folder remember some settings. No Keeper may have the folder open.
func SaveSettings(folder disk.FS, chosen Settings) error {
	s, isStale, err := recall(folder, chosen)
	if isStale {
		return remember(folder, s)
	}
	return err
}

// RestartWaits is Keeper.RestartWaits for a folder that no Keeper has open.
func RestartWaits(folder disk.FS, given time.Duration) error {
	s, _, err := recall(folder, Settings{})
	if err != nil {
		return err
	}
	s.Countdown = erasure.Countdown{}
	s.Sources.distrustWait(given)
	s.Settings = s.Sources.settings()
	return remember(folder, s)
}

// HasOnlySettings reports whether a folder is sure to have nothing but what SaveSettings leaves.
func HasOnlySettings(folder disk.FS) bool {
	names, err := folder.List()
	return err == nil && !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(savedFiles, strings.TrimSuffix(name, ".tmp")) })
}

// load saves new settings at once, so that a crash cannot undo them.
func (k *Keeper) load() error {
	s, isStale, err := recall(k.folder, k.Settings)
	if err != nil {
		return err
	}
	if s.Sources.Predecessor == k.self {
		if err := k.inheritErasures(); err != nil {
			k.logger.Warn("cannot take over the list of erased values; an old backup may bring some back for another wait", "error", err)
		}
		s.Sources = &sources{Chosen: s.Sources.Chosen, Restored: s.Sources.Left}
		s.Settings, isStale = s.Sources.settings(), true
	}
	k.Settings, k.ranBefore, k.countdown = s.Settings, s.Running, s.Countdown
	k.sources, k.countedUpTo, k.judgedUpTo = *s.Sources, s.CountedUpTo, *cmp.Or(s.JudgedUpTo, &Prefix{Length: s.CountedUpTo})
	maps.Copy(k.renewedAtMs, s.RenewedAtMs)
	if k.EraseAfter == forever {
		k.logger.Error("the settings for values were damaged, and nothing is erased until they are given again; see --erase-after")
	}
	k.markCached(!s.MarksCached)
	if isStale || !s.MarksCached {
		s.MarksCached = true
		_ = remember(k.folder, s) // If that fails, the first sweep saves the settings.
	}
	return nil
}

// state is valid while the caller holds k.mu.
func (k *Keeper) state() saved {
	return saved{k.Settings, k.now().Running, k.countdown, true, &k.sources, k.countedUpTo, &k.judgedUpTo, k.renewedAtMs}
}

// save leaves the save due if it fails.
func (k *Keeper) save() error {
	k.savedAt = time.Time{}
	k.mu.Lock()
	text, err := json.Marshal(k.state())
	k.mu.Unlock()
	if err == nil {
		err = writeSaved(k.folder, savedFiles[0], text)
	}
	if err != nil {
		return fmt.Errorf("saving which values wait to be erased: %w", err)
	}
	k.savedAt = time.Now()
	return nil
}
