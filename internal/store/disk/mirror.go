package disk

import "errors"

// CopySuffix ends the name of a mirrored file's second copy.
const CopySuffix = ".copy"

// A mirror makes every change to two files. It reads the first.
type mirror struct {
	File
	second File
}

// OpenMirrored opens a file whose changes also go to a second copy. It is for records
// with checksums, whose reader turns to the copy for each one that is damaged.
func OpenMirrored(folder FS, name string) (File, error) {
	first, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	second, err := folder.Open(name + CopySuffix)
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	return mirror{first, second}, nil
}

// Size is that of the longer copy, since damage may have shortened either.
func (m mirror) Size() (int64, error) {
	first, err := m.File.Size()
	if err != nil {
		return 0, err
	}
	second, err := m.second.Size()
	return max(first, second), err
}

func (m mirror) WriteAt(b []byte, offset int64) (int, error) {
	if n, err := m.File.WriteAt(b, offset); err != nil {
		return n, err
	}
	return m.second.WriteAt(b, offset)
}

func (m mirror) Truncate(size int64) error {
	return errors.Join(m.File.Truncate(size), m.second.Truncate(size))
}

func (m mirror) Sync() error    { return errors.Join(m.File.Sync(), m.second.Sync()) }
func (m mirror) Uncache() error { return errors.Join(m.File.Uncache(), m.second.Uncache()) }
func (m mirror) Close() error   { return errors.Join(m.File.Close(), m.second.Close()) }
