package consensus

import (
	"errors"
	"io"
	"time"
)

// AllowNewVoters lets a stopped voter's disk start with any list of voters. The best log among those voters becomes the
// group's. The caller vouches that the voters which the new list omits will not run with the previous list again.
func AllowNewVoters(disk Disk) error {
	voters, err := readStoredVoters(disk)
	if err == nil && voters == nil {
		return errors.New("the directory belongs to no group, so it can already start with any voters")
	} else if err != nil {
		return err
	}
	return writeStoredVoters(disk, nil)
}

// InspectBackup verifies the output of FetchSnapshot, and returns the time of its last command.
func InspectBackup(backup io.Reader) (lastCommandTime time.Time, err error) {
	header, err := verifySnapshot(backup)
	return time.Unix(0, header.Time), err
}

// RestoreBackup replaces a stopped voter's data by the output of FetchSnapshot, as a new generation. So all other voters
// discard their data when they hear from it.
func RestoreBackup(disk Disk, backup io.ReadSeeker, now time.Time) error {
	if _, err := verifySnapshot(backup); err != nil {
		return err
	}
	if _, err := backup.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if err := DiscardFiles(disk); err != nil {
		return err
	}
	_, err := writeFile(disk, savedSnapshotFile, func(output io.Writer) error {
		return decodeSnapshot(backup, func(header progress, state io.Reader) error {
			// The group's own generation may have begun in this second.
			header.Position = position{makeNewGeneration(header.Position.Term, now.Add(time.Second)), header.Position.Index + 1}
			return encodeSnapshot(output, header, func(output io.Writer) error {
				_, err := io.Copy(output, state)
				return err
			})
		})
	})
	if err != nil {
		return err
	}
	return disk.Rename(savedSnapshotFile, snapshotFile)
}
