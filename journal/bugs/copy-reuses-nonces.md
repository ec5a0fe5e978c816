---
status: fixed
---
# Copies of a program sealed with the same nonces

**How it showed.** In the case `copy-reuses-nonces` a program is snapshotted, and both it and a copy go on sending. From their records a stranger on the path worked out AES-GCM's authentication key, and altered a write.

**Found by.** The review of `b30b8ef7`, as the case `copy-reuses-nonces`.

**Cause.** TLS takes a record's number for its nonce, and a snapshot copies the number with the key. Reading the record layer for siblings found a second hole that needs no cryptanalysis: frames take no notice of records, so a stranger could pass on record *n* of one copy and record *n* + 1 of the other, and the node would take a message made of both.

**Fix.** A record carries its nonce, which is a keyed hash of the record's text and of the last tag ([wire-format.md](../../crates/core/wire/wire-format.md#1-tls)). Random nonces would have rested on the kernel's generator, which a snapshot may copy too. Each record also authenticates the tag before it. The listener's first record stays TLS's own and holds only the wire version, so that releases still refuse each other by name. The handshake is safe to copy: all that a copy seals in it follows from the transcript, since Ed25519's signatures are deterministic, and a listener's fresh share gives each new connection other keys.

**Why the nonce is sound.** It is made as GCM-SIV makes its tag: GHASH, an almost universal hash, and then the block cipher, which together are a pseudorandom function. Its key is drawn for the connection and serves nothing else. It covers the last tag, the text and its type, and so the length, which is all that the record authenticates. Two records of 16 KiB that differ share a nonce with a chance of about 2^-86. HMAC would do the same, and take a pass of SHA-256 over every byte. A failed handshake sends no alert, which would have had the nonce of the other copy's flight.

**Test.** `copies_do_not_seal_different_texts_with_one_nonce` and `one_copys_record_cannot_be_followed_by_the_others_next` in the transport, and `nonces_are_no_linear_function_of_the_texts`. The tests that spoke stock TLS now speak through a peer that was written from the document.

**Cost.** Wire version 37. Twelve more bytes in each record, and a second pass of GHASH over all that is sent.
