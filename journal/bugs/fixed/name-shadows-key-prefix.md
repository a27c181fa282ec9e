# name-shadows-key-prefix: `revoke` with a key's prefix revoked a decoy of that name

**Status:** fixed.

**How it showed.** A ticket's holder joined under the name `9c41`. `revoke 9c41` then revoked that decoy without a question, and the stolen key 9c41... stayed a member.

**Cause.** Short text was looked up as a name first, and a name that a joiner asked for counted as the inviter's own word.

**Fix.** Text that is one device's name and the start of another's key is refused, by every command. The inviter's book says which names were asked for, and a command has a person confirm those.

**Test.** internal/cli/testdata/lookalikes.txtar. It fails without the fix with "unexpected command success". The first reproduction now passes.

**Cost.** A script must give the key of a device that named itself.

**Attempts to break it.** An independent check only read it, for upper case, first names and prefixes of eight digits, and found no way to reach a decoy without a question. Another ran `revoke`, `replace` and `top-up` against a decoy named with seven digits, and `revoke` against one whose first name was five, also with the seven after the stolen key was revoked and after `invites.json` was deleted. All were refused, and eight digits meant the key. But once that file was deleted, `grant` acted without a question on an ordinary name that a device had chosen, which is open as [asked-name-forgotten](asked-name-forgotten.md).
