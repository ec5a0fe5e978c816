/* Holdfast's C interface: one shared memory space across many machines, updated in
 * failure-atomic sections. Link with -lholdfast. docs/guides/c.md shows how to use it.
 * KNOWN_ISSUES.md lists the limits and open bugs against what is promised here. */
#ifndef HOLDFAST_H
#define HOLDFAST_H
#include <stddef.h>
#include <stdint.h>
#ifdef __cplusplus
extern "C" {
#endif

#define HF_PAGE_SIZE 4096
#define HF_SPACE_BASE UINT64_C(0x200000000000) /* the address of the space's first byte */
#define HF_READ_ONLY 1u /* flag of hf_begin and hf_run */
/* Their other flag: a writing section that builds a large structure. The blocks that it allocates lie
 * in this process's memory until the commit. So using them takes no round trips, and they do not count
 * toward the limit on its writes. If it fails, or its process dies, they are freed. */
#define HF_LOAD 4u

/* An address in the shared space: the same on every machine and after every restart. 0 is null. */
typedef uint64_t hf_addr;
typedef struct hf_range { hf_addr addr; size_t len; } hf_range;
/* Names one try of one section, across the cluster and across restarts. */
typedef struct hf_section_id { uint8_t bytes[32]; } hf_section_id;

/* A process's membership of the cluster: it is one compute node. Shared by all its threads;
 * a forked child attaches anew. It may be used in exit handlers and destructors. The library's own
 * threads take none of the program's signals. No call is a cancellation point: pthread_cancel takes
 * effect only after the call has returned, and after the whole of hf_run. */
typedef struct hf_space hf_space;
/* A failure-atomic section. Used by one thread at a time; a thread may hold several. */
typedef struct hf_section hf_section;

/* Once a call on a section returns anything but HF_OK or HF_UNKNOWN, none of the try's writes
 * ever appears. After any failure, only hf_retry, hf_id and hf_end are of use. */
typedef enum hf_status {
  HF_OK = 0,
  HF_CONFLICT = 1,    /* lost to another section or to a failover: retry */
  HF_FENCED = 2,      /* open while this node was fenced; the node rejoins by itself: retry */
  HF_UNAVAILABLE = 3, /* a home or the root could not be reached within the timeout */
  HF_UNKNOWN = 4,     /* a commit's answer was lost: all or nothing happened; ask hf_outcome */
  HF_INVALID = 5,     /* bad argument, address outside the space, double free, section too large */
  HF_NO_SPACE = 6,    /* the space is full, or a home's memory or disk */
  HF_DENIED = 7,      /* the cluster file's key is refused, or does not allow this */
  HF_FORGOTTEN = 8,   /* too old to know whether it took effect; never a guess */
  HF_CANCELLED = 9,   /* for a body to return from hf_run: drop the writes, and do not retry */
  HF_EXPIRED = 10,    /* a snapshot is too old, or the nodes have dropped its state: take another */
  HF_LAPSED = 11      /* a claim on a job has ended, so the try saved nothing: drop the result */
} hf_status;

/* What went wrong in this thread's last failed call, in words. */
const char *hf_last_error(void);
/* "HF_OK", "HF_CONFLICT" and so on. */
const char *hf_status_name(hf_status status);

/* Waits up to 10 s for the cluster. HF_UNAVAILABLE also if the outcomes of past programs have
 * filled a node's memory. End all sections before hf_detach. */
hf_status hf_attach(const char *cluster_file, hf_space **space);
void hf_detach(hf_space *space);
/* The longest that any one call waits. 10,000 unless set. hf_run, hf_call and hf_each_* have it for
 * each step. A commit that is in doubt gets 2 s more, and an hf_call as long as it takes. */
void hf_set_timeout_ms(hf_space *space, uint32_t ms);
/* The home of a page by this node's own map, with no network, numbered as in `holdfast status`.
 * UINT32_MAX outside the space. */
uint32_t hf_home_of(hf_space *space, hf_addr addr);
uint32_t hf_home_count(hf_space *space);
uint64_t hf_space_bytes(hf_space *space); /* `holdfast grow` can raise it */

/* What this process has done since it attached. A try is counted when it ends. */
typedef struct hf_statistics {
  uint64_t sections, tries;
  uint64_t round_trips;              /* waits for the cluster: fetches, stamps, commits, calls sent */
  uint64_t cache_hits, cache_misses; /* lines that tries took from the cache, and from their homes */
  uint64_t calls_run_here;           /* in their caller's thread; these are sections too */
  uint64_t calls_sent;               /* to an executor */
  uint64_t fences;                   /* counted by each of the library's I/O threads */
} hf_statistics;
/* len is sizeof *into. Later versions may add fields at the end; those that the library does not
 * know are set to 0. */
hf_status hf_stats(hf_space *space, hf_statistics *into, size_t len);

/* All reads of a try, even one that later fails, see one state that whole sections
 * produced (a prefix of the one serial order), plus the try's own writes. That state
 * has every commit that returned before the try began, in whichever process, so it is
 * safe to follow pointers. For 30 s a read-only try neither blocks writers nor
 * loses to them, unless a home runs out of room for old versions (then HF_CONFLICT).
 * Ranges may have any alignment and may cross pages. Sections conflict only where they
 * touch the same 64-byte line. A try may write at least 16 MiB. A section that keeps
 * retrying commits in the end, however wide or slow it is. */
hf_status hf_begin(hf_space *space, unsigned flags, hf_section **section);
hf_status hf_read(hf_section *section, hf_addr addr, void *into, size_t len);
/* A hint: fetches these ranges side by side, so that reading them waits no more. */
hf_status hf_prefetch(hf_section *section, const hf_range *ranges, size_t count);
hf_status hf_write(hf_section *section, hf_addr addr, const void *from, size_t len);
/* Adds to the aligned int64_t at addr, wrapping, without reading it: adds never conflict with
 * each other. A later read in the same try sees the sum. */
hf_status hf_add(hf_section *section, hf_addr addr, int64_t delta);
/* Sleeps until something that the try has read changes, or for ms at most, and says which. Before it
 * says "unchanged" it asks the root and each home, which takes two round trips. If one stays
 * silent for the timeout, and at least 5 s, the result is HF_UNAVAILABLE. This
 * is how an idle worker waits for work. A change fails the try with HF_CONFLICT, so
 * hf_run runs the body again. It may also wake for a change nearby, or for a failover.
 * HF_INVALID if the try has read nothing, or at over 4,096 homes. */
hf_status hf_wait_for_change(hf_section *section, uint32_t ms, int *changed);

/* Names the section, for the slow log, `holdfast conflicts` and `holdfast watch`. The name lasts
 * through retries, and is cut to 64 bytes. Without one, `holdfast conflicts` shows where it was begun. */
hf_status hf_set_name(hf_section *section, const char *name);
/* Gives that place to this thread's next hf_begin, hf_run or hf_call, and returns `space`. `file`
 * must last as long as that section. The first two are macros that pass their own place. */
__attribute__((weak)) hf_space *hf_at(hf_space *space, const char *file, unsigned line);
/* An earlier release's library lacks it. */
#define HF_AT(space, file, line) (hf_at ? hf_at(space, file, line) : (space))

/* Zeroed memory, 16-byte aligned; from one page up, page aligned, and striped over the homes in
 * runs of at most 64 KiB. Any size up to the free space, at no cost per byte. `near` is a
 * placement hint, or 0. Undone if the try fails. What freed memory reads as is unspecified. */
hf_status hf_alloc(hf_section *section, size_t len, hf_addr near, hf_addr *addr);
/* addr must be what hf_alloc returned. Anything else, 0 included, is HF_INVALID. */
hf_status hf_free(hf_section *section, hf_addr addr);
/* The same, for a binding that keeps notes by address: *len is the block's length, rounded up. */
hf_status hf_free_and_measure(hf_section *section, hf_addr addr, size_t *len);
/* Named entry points to the data: names of 1 to 255 bytes. One never set reads as 0. */
hf_status hf_root_get(hf_section *section, const char *name, hf_addr *addr);
hf_status hf_root_set(hf_section *section, const char *name, hf_addr addr);
/* The same with a tag, by which typed interfaces name the type at addr. hf_root_set stores 0. */
hf_status hf_root_get_tagged(hf_section *section, const char *name, hf_addr *addr, uint64_t *tag);
hf_status hf_root_set_tagged(hf_section *section, const char *name, hf_addr addr, uint64_t tag);
/* The same with a layout too: JSON that describes the type and all that it leads to, as in
 * crates/holdfast/layouts.md. A root whose tag or layout differs, or that has no layout, is HF_INVALID.
 * But if `differs` is not NULL, one that differs reads as 0 and sets it, and hf_last_error says how.
 * It is always HF_INVALID if either layout has two fields that are alike and not both named.
 * The two setters above drop a root's layout. */
hf_status hf_root_get_typed(hf_section *section, const char *name, uint64_t tag, const char *layout,
                            hf_addr *addr, int *differs);
hf_status hf_root_set_typed(hf_section *section, const char *name, uint64_t tag, const char *layout,
                            hf_addr addr);
/* For a migration: a root of another type reads as 0, and one that has no layout is HF_INVALID. */
hf_status hf_root_get_if(hf_section *section, const char *name, uint64_t tag, const char *layout,
                         hf_addr *addr);
/* Gives a layout to a root that has none. HF_INVALID if the root's tag or layout differs, or if the
 * type does not fit in its block. Beyond that, it takes the caller's word for the type.
 * It also records the fields that the type has named in spare bytes. */
hf_status hf_root_record_layout(hf_section *section, const char *name, uint64_t tag, const char *layout);
/* Copies a root's layout as snprintf would. *len is its whole length, or 0 if it has none. */
hf_status hf_root_get_layout(hf_section *section, const char *name, char *into, size_t capacity,
                             size_t *len);
/* Replaces the layout of a root that is set, with no comparison. NULL removes it. */
hf_status hf_root_set_layout(hf_section *section, const char *name, const char *layout);
/* For leak checks, best in a read-only section: visit every live block in address order, with
 * its length rounded up, or every root that is not 0. visit may use the section. */
hf_status hf_each_allocation(hf_section *section, void (*visit)(hf_addr addr, size_t len, void *arg),
                             void *arg);
hf_status hf_each_root(hf_section *section, void (*visit)(const char *name, hf_addr addr, void *arg),
                       void *arg);

/* The space as of one moment, which has every commit that returned before hf_snapshot_take. Its
 * sections are read-only, all see that one state, and need no network for cached pages. Threads may
 * share it. Once max_age_ms have passed since that call began, hf_begin_snapshot, hf_commit and
 * hf_finish return HF_EXPIRED. Free it before hf_detach. */
typedef struct hf_snapshot hf_snapshot;
hf_status hf_snapshot_take(hf_space *space, uint32_t max_age_ms, hf_snapshot **snapshot);
hf_status hf_begin_snapshot(const hf_snapshot *snapshot, hf_section **section);
void hf_snapshot_free(hf_snapshot *snapshot);
/* A read-only section that may miss the commits of the last max_age_ms, this process's own too. Such
 * sections share a moment for that long, so they need no network for cached pages. None expires. */
hf_status hf_begin_recent(hf_space *space, uint32_t max_age_ms, hf_section **section);

/* The checking mode refuses a try, as HF_INVALID, if it writes past a block's end or to a freed one.
 * It costs each such commit a round trip. This turns it on for later attachments, unless
 * HOLDFAST_CHECK is 0. A file that is compiled with neither optimisation nor NDEBUG does so itself. */
void hf_check_by_default(void);
/* Says that the try writes at target by an index from base. The checking mode then refuses an
 * overrun that lands in another live block too. */
hf_status hf_check_index(hf_section *section, hf_addr base, hf_addr target);
#if defined(__GNUC__) && !defined(__OPTIMIZE__) && !defined(NDEBUG)
#define HF_DEBUG_BUILD 1
/* Weak, since a program may load the library only later. */
#pragma weak hf_check_by_default
__attribute__((constructor(101))) static void hf_announce_debug_build(void) {
  if (hf_check_by_default) hf_check_by_default();
}
#else
#define HF_DEBUG_BUILD 0
#endif

/* HF_OK: saved, and in the one serial order. */
hf_status hf_commit(hf_section *section);
/* Drops the failed try and starts the next, keeping the section's place in line. */
hf_status hf_retry(hf_section *section);
/* Frees the section, dropping whatever was not committed. */
void hf_end(hf_section *section);

/* The present try's id; it may be taken, and stored, before hf_commit. Unless the try is read-only,
 * its commit is then logged even if it has written nothing, and so may end as HF_UNKNOWN. */
hf_section_id hf_id(const hf_section *section);
/* From any program that may write, for a try that wrote, even if it changed no byte.
 * Asking settles a try that is still open, so it may make it fail.
 * HF_OK: it committed. HF_CONFLICT: it did not and never will. HF_UNAVAILABLE: ask
 * again. HF_FORGOTTEN: not within 2 minutes of the try, nor, for the tries of a fenced node's
 * last 2 minutes, within a day, nor while a live process that got HF_UNKNOWN for it has not yet
 * been able to learn the answer, however long the cluster's outage. But a day after a process's
 * fence its decided tries are forgotten, even if it was only paused or cut off. */
hf_status hf_outcome(hf_space *space, hf_section_id id);

/* Runs body and commits, retrying on HF_CONFLICT and HF_FENCED and settling a lost answer,
 * so that HF_OK means exactly once. body returns the first status that was not HF_OK.
 * HF_CANCELLED and HF_INVALID come back only if what the body read was current. The timeout
 * bounds each step, not the whole; if a lost answer cannot be settled within it, the result is
 * HF_UNKNOWN, and the id that the body took with hf_id is the one to ask about.
 * body must return: no longjmp, no exception, and no hf_commit, hf_retry or hf_end.
 * Inside any body, hf_call and an hf_run that may write are HF_INVALID, since they would commit
 * again at each try. Whoever means that uses hf_begin. */
hf_status hf_run(hf_space *space, unsigned flags,
                 hf_status (*body)(hf_section *section, void *arg), void *arg);
/* Earlier standards have no such macros. To declare either function yourself, write its name in parentheses. */
#if (defined __STDC_VERSION__ && __STDC_VERSION__ >= 199901L) || (defined __cplusplus && __cplusplus >= 201103L)
#define hf_begin(space, ...) hf_begin(HF_AT(space, __FILE__, __LINE__), __VA_ARGS__)
#define hf_run(space, ...) hf_run(HF_AT(space, __FILE__, __LINE__), __VA_ARGS__)
#endif
/* One turn of hf_run, for a body that is not a function. Give it what the body would return. If
 * it sets *again, the next try has begun; otherwise it returns what hf_run would. */
hf_status hf_finish(hf_section *section, hf_status body_status, int *again);
/* For a binding that reads without calls: the page that holds addr, if a read-only try has read
 * from it and holds all of it. Otherwise NULL, as also after 65,536 pages in one try. The bytes are
 * good until the next try begins or the section ends. Other threads share them: never write there.
 * A load lends the pages of its new blocks too, until its commit. Those follow its writes. */
const void *hf_borrow_page(hf_section *section, hf_addr addr);
/* For a binding: the live block that holds addr, with its length rounded up. That is 0 if none does.
 * A load gets HF_INVALID then, unless addr lies in its own new memory. */
hf_status hf_block_at(hf_section *section, hf_addr addr, hf_range *block);
/* Nonzero inside a body or a procedure; another thread or fiber is outside it. A section that begins
 * there is no part of that one, so interfaces whose sections nest refuse to begin. */
int hf_is_in_body(void);
/* For a binding that retries with hf_finish. It calls the first before a writing section, and gets
 * HF_INVALID where hf_run would. It runs each of its bodies through the second. */
hf_status hf_refuse_in_body(void);
void hf_as_body(void (*body)(void *arg), void *arg);
/* By this it says that it believes nothing that a try has read before hf_finish returns. A read-only
 * try may then check its arrays together, as in hf_run. */
hf_status hf_promise_finish(hf_section *section);

/* A procedure is the body of a call. It must have no effect but through `section` and `output`, since
 * it may run many times. It returns as hf_run's body does. Input and output may each have 64 KiB, and
 * are aligned to 16 bytes; output starts as zeroes. */
typedef hf_status (*hf_procedure)(hf_section *section, const void *input, size_t input_len,
                                  void *output, void *arg);
/* Defines a procedure whose calls run in the threads that make them, at the pace of hf_run.
 * A name has 1 to 1,024 bytes. Defining one again is HF_INVALID, unless nothing differs. */
hf_status hf_define(hf_space *space, const char *name, hf_procedure procedure, size_t output_len,
                    void *arg);
/* Like hf_define, for a procedure whose busy calls run on a thread of the library's, in any process,
 * until hf_detach returns. It sees that process's `arg` and variables. `state` declares the values of
 * all of those that it depends on, and is NULL, 0 if there are none. They must not change afterwards.
 * The bytes are read only now, and should hold no address. It must read no thread-local variable, and
 * must check its input, which any program that may write can send.
 * It runs only where the locale and the time zone are its caller's, and the stack is as large. If it
 * uses the zone, its program must not set that only for a moment, which can go unseen.
 * A call from a thread in another floating-point mode than the definition's runs in that thread. So
 * does one that returns an HF_CONFLICT of its own on the library's thread.
 * Processes run each other's calls if they have declared the same bytes for the same function, name,
 * output_len and floating-point mode, and had the same builds of the executable and of all libraries
 * loaded then. Code that was made at run time runs only in its own process, as does any beside a
 * library with no build id. */
hf_status hf_define_shared(hf_space *space, const char *name, hf_procedure procedure,
                           size_t output_len, void *arg, const void *state, size_t state_len);
/* Like hf_run, for data that many threads fight over. `about` is the address at which the caller
 * expects them to meet, and only a hint. A shared procedure's calls about a busy address gather in
 * one process, which runs many of them in turn as one section. So it may see, in one consistent
 * state, the writes of whole earlier calls that are not yet saved. Its own are saved only if those
 * are, and its output is handed over only then.
 * HF_OK: it took effect exactly once, between this call and its return, and `output` is from that
 * run, whichever processes died meanwhile. Any other status: it had no effect, took none from the
 * calls beside it, and left `output` alone. It never returns HF_UNKNOWN: it waits until it has
 * committed or never can, past the timeout if need be. (Only a second copy of the process, or one
 * that was cut off for over a day, can lose that answer. HF_FORGOTTEN then says that the call
 * may have taken effect.) The caller must have defined
 * the procedure itself. Inside a procedure, hf_begin, hf_commit, hf_retry, hf_run and hf_call are HF_INVALID, and
 * hf_prefetch need not wait. */
hf_status hf_call(hf_space *space, const char *name, hf_addr about, const void *input,
                  size_t input_len, void *output);
/* Like hf_call, but busy calls gather in a thread of the key's own, such as a depot's. So calls with
 * different keys run side by side. Keys that are equal modulo 61 share a thread. A key decides only the
 * speed: those threads take turns at the data that they share. */
hf_status hf_call_keyed(hf_space *space, const char *name, uint64_t key, hf_addr about,
                        const void *input, size_t input_len, void *output);
/* Nonzero if the library hears of an exit before any exit handler runs, which is so if the executable
 * itself links to it. An exit then waits, for 10 s at most, for the run of another's call that is
 * under way; that run does not count, and no other begins. Otherwise this process executes no calls,
 * and its own run in their threads, at the pace of hf_run. */
int hf_hears_of_exit(void);

/* ThreadSanitizer sees the library's calls of malloc and memcpy but none of its locks, so it is
 * told to ignore them. A program that defines this function itself defines HF_OWN_TSAN_SUPPRESSIONS,
 * and adds this line to its own. */
#if defined(__SANITIZE_THREAD__)
#define HF_UNDER_TSAN
#elif defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define HF_UNDER_TSAN
#endif
#endif
#if defined(HF_UNDER_TSAN) && defined(__x86_64__) && !defined(HF_OWN_TSAN_SUPPRESSIONS)
/* Every file has it, but a weak definition would lose to the one in Clang's own runtime. */
__asm__(".ifndef __tsan_default_suppressions\n"
        ".pushsection .text.hf_suppressions, \"axG\", @progbits, hf_suppressions, comdat\n"
        ".globl __tsan_default_suppressions\n"
        ".type __tsan_default_suppressions, @function\n"
        "__tsan_default_suppressions: lea 1f(%rip), %rax; ret\n"
        "1: .asciz \"called_from_lib:libholdfast.so\\n\"\n"
        ".popsection\n"
        ".endif");
#endif

#ifdef __cplusplus
}
#endif
#endif
