package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
)

func encryptCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "encrypt",
		Short: "Encrypt the folder under a passphrase",
		Long: `Encrypt the folder, or make an empty encrypted folder for init or join. Commands then ask
for the passphrase, or read it from --passphrase-file. If the passphrase is lost, so is
the folder.

Stop serve first. The disk needs room for a copy of the folder. Plain data may linger in
the disk's free space, so it is best to encrypt a folder before its first use.`,
		Example: "  tidewatch encrypt && tidewatch join TICKET\n  tidewatch encrypt --passphrase-file /run/secrets/tidewatch",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			if !tidewatch.IsEncrypted(g.dir) {
				secret, err := newPassphrase(g.passphraseFile, "--passphrase-file")
				if err != nil {
					return err
				}
				if err := tidewatch.Encrypt(g.dir, secret); err != nil {
					return err
				}
			}
			if _, err := os.Stat(filepath.Join(g.dir, "key")); err != nil {
				fmt.Fprintf(g.notes, "There is no replica in %s yet. If you meant another folder, name it with --dir.\n", g.dir)
			}
			return g.showf(client.Object{"encrypted": true}, "%s is encrypted.\n", g.dir)
		},
	}
}

func passphraseCommand(g *globals) *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:     "passphrase",
		Short:   "Change an encrypted folder's passphrase",
		Example: "  tidewatch passphrase\n  tidewatch passphrase --passphrase-file old.txt --new-file new.txt",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			if g.secret == nil {
				return fmt.Errorf("%s is not encrypted; run tidewatch encrypt", g.dir)
			}
			fresh, err := newPassphrase(file, "--new-file")
			if err != nil {
				return err
			}
			if err := tidewatch.ChangeSecret(g.dir, g.secret, fresh); err != nil {
				return err
			}
			return g.showf(client.Object{"encrypted": true}, "The passphrase is changed.\n")
		},
	}
	cmd.Flags().StringVar(&file, "new-file", "", "read the new passphrase from this `file`")
	return cmd
}

// unlock runs before each command, and gets the passphrase if the command's folder is encrypted.
func (g *globals) unlock(cmd *cobra.Command, _ []string) error {
	for cmd.HasParent() && cmd.Parent().HasParent() {
		cmd = cmd.Parent()
	}
	if usesFolder := cmd.GroupID != "" && cmd.Name() != "demo"; !usesFolder {
		return nil
	}
	if !tidewatch.IsEncrypted(g.dir) {
		return g.checkUnusedPassphrase(cmd)
	}
	return g.unlockFolder("Passphrase:")
}

func (g *globals) unlockFolder(question string) (err error) {
	if g.secret, err = passphrase(g.passphraseFile, "--passphrase-file", question); err != nil {
		return err
	}
	return tidewatch.Unlock(g.dir, g.secret)
}

// checkUnusedPassphrase keeps a user who names a passphrase from taking a plain folder for an encrypted one.
// The environment's passphrase gets only a warning, since it may be meant for another folder.
func (g *globals) checkUnusedPassphrase(cmd *cobra.Command) error {
	if g.passphraseFile == "" || cmd.Name() == "encrypt" {
		return nil
	}
	err := fmt.Errorf("%s is not encrypted, and naming a passphrase does not encrypt it; run tidewatch encrypt first", g.dir)
	if cmd.Root().PersistentFlags().Changed("passphrase-file") {
		return err
	}
	printWarning(g.notes, err.Error())
	return nil
}

// passphrase reads a file without the byte order mark and final line breaks that editors add, or asks if none is named.
func passphrase(file, flag, question string) ([]byte, error) {
	if file != "" {
		text, err := os.ReadFile(file)
		return bytes.TrimRight(bytes.TrimPrefix(text, []byte("\ufeff")), "\r\n"), err
	}
	if !terminal.CanAsk() {
		return nil, &tidewatch.Error{Code: tidewatch.ErrNeedsSecret, Message: "an encrypted folder needs a passphrase, and there is no terminal to ask at; give " + flag}
	}
	return terminal.PromptUnseen(question)
}

// newPassphrase is passphrase, but asks twice, and refuses a passphrase that could not be typed again.
func newPassphrase(file, flag string) ([]byte, error) {
	secret, err := passphrase(file, flag, "New passphrase:")
	if err == nil && (!utf8.Valid(secret) || bytes.ContainsFunc(secret, unicode.IsControl)) {
		err = errors.New("the passphrase must be one line of UTF-8 text; save its file as UTF-8, or write random bytes in base64")
	}
	if err != nil || file != "" {
		return secret, err
	}
	again, err := terminal.PromptUnseen("Again:")
	if err == nil && !bytes.Equal(secret, again) {
		err = errors.New("the two passphrases differ; nothing was changed")
	}
	return secret, err
}

// folder returns the command's folder as its replica sees it.
func (g *globals) folder() (disk.FS, error) {
	plain, err := disk.Dir(g.dir)
	if err != nil {
		return nil, err
	}
	return crypt.Open(plain)
}
