# A secret's length is counted in bytes

**Fixed.**

**Found by.** A check of the guards against the documents.

**How it showed.** A secret of fewer than 16 characters is accepted beyond loopback if it has 16 bytes.

**Cause.** `crates/secure/src/secret.rs` takes the string's length in UTF-8.

**Fix.** It counts characters, as the doctor does.

**Cost.** Such a secret is now refused beyond loopback, at the start.

**Test.** `test_a_secret_of_eight_characters_is_refused_beyond_loopback_in_any_alphabet`.
