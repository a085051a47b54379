# A secret's length is counted in bytes

**Open.**

**Found by.** A check of the guards against the documents.

**How it showed.** A secret of fewer than 16 characters is accepted beyond loopback if it has 16 bytes.

**Cause.** `crates/secure/src/secret.rs` takes the string's length in UTF-8.

**Fix.** None has been tried. It should count characters, as the doctor does.

**Test.** `test_a_secret_of_eight_characters_is_refused_beyond_loopback_in_any_alphabet` is expected to fail.
