// A lock and a barrier that outlast their users. docs/guides/locks.md is the guide.
//
// Each class is a handle, like those of holdfast/collections.hpp. In a section with plain pointers, leave out the first argument.
#ifndef HOLDFAST_SYNC_HPP
#define HOLDFAST_SYNC_HPP
#include <holdfast/sync.h>

#include <holdfast/collections.hpp>

namespace holdfast {

// A lock that lasts over many sections, and that a dead holder gives up.
class Lock {
 public:
  // Shows that the lock is held. Its destructor does nothing.
  struct Token {
    hf_claim ticket;
  };

  template <class In = detail::PlainSection>
  static Lock create(In&& in = {}) {
    hf_collection handle;
    detail::operate(in, Mode::writing, [&](hf_section* section) { return hf_lock_create(section, &handle); });
    Lock lock;
    lock.handle_ = handle;
    return lock;
  }

  // Takes the lock, and sleeps for up to `wait` while another has it. It is taken back if this program is fenced, or
  // after `time_limit` unless that is zero.
  template <class In, detail::IfSection<In> = 0>
  std::optional<Token> acquire(In&& in, detail::Wait wait = {}, detail::Wait time_limit = {}) const {
    Token token;
    bool acquired = false;
    const uint32_t ms = detail::to_ms(wait), limit_ms = detail::to_limit_ms(time_limit);
    detail::operate(in, Mode::writing, [&, lock = handle_](hf_section* section) {
      return hf_lock_acquire(section, &lock, ms, limit_ms, &token.ticket, &acquired);
    }, &acquired);
    return acquired ? std::optional(token) : std::nullopt;
  }

  // Unless the token still holds the lock, the section throws Lapsed and saves nothing. Call it in each section under the lock.
  template <class In>
  void validate(In&& in, const Token& token) const { detail::use_claim(hf_lock_validate, in, Mode::read_only, handle_, token.ticket); }
  // Validates the token, and gives the lock up.
  template <class In>
  void release(In&& in, const Token& token) const { detail::use_claim(hf_lock_release, in, Mode::writing, handle_, token.ticket); }

  template <class In = detail::PlainSection>
  bool is_held(In&& in = {}) const {
    bool is_held = false;
    detail::operate(in, Mode::read_only, [&, lock = handle_](hf_section* section) { return hf_lock_is_held(section, &lock, &is_held); });
    return is_held;
  }

  template <class In = detail::PlainSection>
  void destroy(In&& in = {}) const {
    detail::operate(in, Mode::writing, [lock = handle_](hf_section* section) { return hf_lock_destroy(section, &lock); });
  }

  // In a section with plain pointers.
  std::optional<Token> acquire(detail::Wait wait = {}, detail::Wait time_limit = {}) const { return acquire(detail::PlainSection(), wait, time_limit); }
  void validate(const Token& token) const { validate(detail::PlainSection(), token); }
  void release(const Token& token) const { release(detail::PlainSection(), token); }

 private:
  hf_collection handle_{};
};

// A barrier for a fixed number of members, and any number of rounds. A lost member breaks it.
class Barrier {
 public:
  // Ranks count from 0, in the order of joining. Its destructor does nothing.
  struct Member {
    uint64_t rank;
    hf_claim ticket;
  };

  // For 1 to 65,536 members.
  template <class In>
  static Barrier create(In&& in, uint64_t parties) {
    hf_collection handle;
    detail::operate(in, Mode::writing, [&](hf_section* section) { return hf_barrier_create(section, parties, &handle); });
    Barrier barrier;
    barrier.handle_ = handle;
    return barrier;
  }

  // Becomes a member, and sleeps for up to `wait` while the barrier is full. Joining a broken barrier starts it afresh at
  // round 0, and the other members must join again.
  template <class In, detail::IfSection<In> = 0>
  std::optional<Member> join(In&& in, detail::Wait wait = {}) const {
    Member member;
    bool joined = false;
    detail::operate(in, Mode::writing, [&, barrier = handle_, ms = detail::to_ms(wait)](hf_section* section) {
      return hf_barrier_join(section, &barrier, ms, &member.ticket, &member.rank, &joined);
    }, &joined);
    return joined ? std::optional(member) : std::nullopt;
  }

  // Counts the member in for this round, as the section commits. If a member has been lost, the section throws Lapsed.
  template <class In>
  void arrive(In&& in, const Member& member, uint64_t round) const {
    detail::use_claim(hf_barrier_arrive, in, Mode::writing, handle_, member.ticket, round);
  }

  // Whether all members have arrived in this round. It sleeps for up to `timeout` until they have, so call it in a section of
  // its own. If a member is lost first, the section throws Lapsed.
  template <class In>
  bool wait(In&& in, const Member& member, uint64_t round, detail::Wait timeout) const {
    bool passed = false;
    detail::use_claim(hf_barrier_wait, in, Mode::read_only, handle_, member.ticket, round, detail::to_ms(timeout), &passed);
    return passed;
  }

  // Ends the membership, which breaks the barrier. A round that is complete stays so.
  template <class In>
  void leave(In&& in, const Member& member) const { detail::use_claim(hf_barrier_leave, in, Mode::writing, handle_, member.ticket); }

  template <class In = detail::PlainSection>
  void destroy(In&& in = {}) const {
    detail::operate(in, Mode::writing, [barrier = handle_](hf_section* section) { return hf_barrier_destroy(section, &barrier); });
  }

  // In a section with plain pointers.
  static Barrier create(uint64_t parties) { return create(detail::PlainSection(), parties); }
  std::optional<Member> join(detail::Wait wait = {}) const { return join(detail::PlainSection(), wait); }
  void arrive(const Member& member, uint64_t round) const { arrive(detail::PlainSection(), member, round); }
  bool wait(const Member& member, uint64_t round, detail::Wait timeout) const { return wait(detail::PlainSection(), member, round, timeout); }
  void leave(const Member& member) const { leave(detail::PlainSection(), member); }

 private:
  hf_collection handle_{};
};

}  // namespace holdfast
#endif
