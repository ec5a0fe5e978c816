/* A lock and a barrier that outlast their users. holdfast/sync.hpp has them for C++, and
 * docs/guides/locks.md is the guide. The rules at the top of holdfast/collections.h hold here too.
 *
 * A function that sleeps returns HF_CONFLICT when what it waits for has changed, and the next try
 * finds that. A token or a member is a claim: copy it freely, and keep it beyond its section. */
#ifndef HOLDFAST_SYNC_H
#define HOLDFAST_SYNC_H
#include <holdfast/collections.h>
#ifdef __cplusplus
extern "C" {
#endif

hf_status hf_lock_create(hf_section *section, hf_collection *lock);
/* Takes the lock, and sleeps for up to `wait_ms` while another has it. It is taken back if this
 * program is fenced, or after `time_limit_ms` unless that is 0. */
hf_status hf_lock_acquire(hf_section *section, const hf_collection *lock, uint32_t wait_ms,
                          uint32_t time_limit_ms, hf_claim *token, bool *acquired);
/* HF_LAPSED unless the token still holds the lock. Call it in each section under the lock. */
hf_status hf_lock_validate(hf_section *section, const hf_collection *lock, const hf_claim *token);
/* Validates the token, and gives the lock up. */
hf_status hf_lock_release(hf_section *section, const hf_collection *lock, const hf_claim *token);
hf_status hf_lock_is_held(hf_section *section, const hf_collection *lock, bool *is_held);
hf_status hf_lock_destroy(hf_section *section, const hf_collection *lock);

/* A barrier for 1 to 65,536 members. */
hf_status hf_barrier_create(hf_section *section, uint64_t parties, hf_collection *barrier);
/* Becomes a member, and sleeps for up to `wait_ms` while the barrier is full. Ranks count from 0.
 * Joining a broken barrier starts it afresh at round 0, and the other members must join again. */
hf_status hf_barrier_join(hf_section *section, const hf_collection *barrier, uint32_t wait_ms,
                          hf_claim *member, uint64_t *rank, bool *joined);
/* Counts the member in for this round, as the section commits. HF_LAPSED if a member has been lost. */
hf_status hf_barrier_arrive(hf_section *section, const hf_collection *barrier, const hf_claim *member,
                            uint64_t round);
/* Whether all members have arrived in this round. It sleeps for up to `wait_ms` until they have, so
 * call it in a section of its own. HF_LAPSED if a member is lost first. */
hf_status hf_barrier_wait(hf_section *section, const hf_collection *barrier, const hf_claim *member,
                          uint64_t round, uint32_t wait_ms, bool *passed);
/* Ends the membership, which breaks the barrier. A round that is complete stays so. */
hf_status hf_barrier_leave(hf_section *section, const hf_collection *barrier, const hf_claim *member);
hf_status hf_barrier_destroy(hf_section *section, const hf_collection *barrier);

#ifdef __cplusplus
}
#endif
#endif
