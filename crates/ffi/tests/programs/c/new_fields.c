/* Builds of one struct, described by hand, of which the later ones have named some spare bytes. */
#include "victim.h"

#define TRUCKS 16
#define FIELD(name, offset, type) "{\"name\": \"" name "\", \"offset\": " #offset ", \"type\": " #type "}"
#define SPARE(size) "{\"name\": \"Spare\", \"size\": " #size ", \"kind\": \"array\", \"of\": 4, \"count\": " #size "}"
/* Types 3, 5 and 6 are a signed number, a float, and what is still spare. */
#define LAYOUT(fields, spare)                                                                                          \
  "{\"version\": 1, \"types\": ["                                                                                      \
  "{\"name\": \"Fleet\", \"size\": 392, \"kind\": \"struct\", \"fields\": [" FIELD("steps", 0, 3) ", " FIELD("trucks", 8, 1) "]}," \
  "{\"size\": 384, \"kind\": \"array\", \"of\": 2, \"count\": 16},"                                                    \
  "{\"name\": \"Truck\", \"size\": 24, \"kind\": \"struct\", \"fields\": [" fields "]},"                               \
  "{\"size\": 8, \"kind\": \"signed\"}, {\"size\": 1, \"kind\": \"unsigned\"}, {\"size\": 8, \"kind\": \"float\"}," SPARE(spare) "]}"

typedef struct { int64_t miles; unsigned char spare[16]; } old_truck;
typedef struct { int64_t miles; double fuel; unsigned char spare[8]; } new_truck;
typedef struct { int64_t steps; new_truck trucks[TRUCKS]; } fleet;

static const char old_layout[] = LAYOUT(FIELD("miles", 0, 3) ", " FIELD("spare", 8, 6), 16);
static const char new_layout[] = LAYOUT(FIELD("miles", 0, 3) ", " FIELD("fuel", 8, 5) ", " FIELD("spare", 16, 6), 8);
static const char *const refused_layouts[] = {
    LAYOUT(FIELD("miles", 0, 3) ", " FIELD("price", 8, 5) ", " FIELD("spare", 16, 6), 8),
    LAYOUT(FIELD("miles", 0, 3) ", " FIELD("fuel", 8, 3) ", " FIELD("spare", 16, 6), 8),
    LAYOUT(FIELD("miles", 0, 5) ", " FIELD("spare", 8, 6), 16),
};

static size_t drawn(int64_t step, unsigned salt) { return (uint64_t)(step * 2 + salt) * 0x9e3779b97f4a7c15 >> 60; }
static hf_addr truck_at(hf_addr root, size_t nth) { return root + offsetof(fleet, trucks) + nth * sizeof(new_truck); }

/* Copies one truck over another, and drives the copy. */
static hf_status drive(hf_section *section, void *layout) {
  hf_addr root;
  int64_t step;
  union { old_truck old; new_truck new; } truck;
  TRY(hf_root_get_typed(section, "fleet", 0, layout, &root, NULL));
  TRY(hf_read(section, root, &step, sizeof step));
  TRY(hf_read(section, truck_at(root, drawn(step, 0)), &truck, sizeof truck));
  if (layout == new_layout) truck.new.fuel += step;
  ++truck.old.miles;
  TRY(hf_write(section, truck_at(root, drawn(step, 1)), &truck, sizeof truck));
  ++step;
  return hf_write(section, root, &step, sizeof step);
}

static void step(long nth, void *layout) {
  (void)nth;
  OK(hf_run(space, 0, drive, layout));
}

static hf_status create(hf_section *section, void *unused) {
  hf_addr root;
  (void)unused;
  TRY(hf_alloc(section, sizeof(fleet), 0, &root));
  return hf_root_set_typed(section, "fleet", 0, old_layout, root);
}

static hf_status record(hf_section *section, void *layout) { return hf_root_record_layout(section, "fleet", 0, layout); }

/* This write settles the victim's last step, and skips one. */
static hf_status settle(hf_section *section, void *found) {
  hf_addr root;
  TRY(hf_root_get_typed(section, "fleet", 0, new_layout, &root, NULL));
  TRY(hf_read(section, root, found, sizeof(fleet)));
  return hf_write(section, root, &(int64_t){((fleet *)found)->steps + 1}, sizeof(int64_t));
}

static void old_and_new_builds_that_are_killed_agree_with_a_model(void) {
  fleet model = {0}, found;
  OK(hf_run(space, 0, create, NULL));
  IS(HF_INVALID, hf_run(space, 0, drive, (void *)new_layout));
  CHECK(strstr(hf_last_error(), "record_layout"));
  OK(hf_run(space, 0, record, (void *)new_layout));
  for (size_t nth = 0; nth < COUNT(refused_layouts); ++nth) {
    IS(HF_INVALID, hf_run(space, 0, record, (void *)refused_layouts[nth]));
    IS(HF_INVALID, hf_run(space, 0, drive, (void *)refused_layouts[nth]));
  }
  for (int round = 0; round < 4; ++round) {
    const char *layout = round % 2 ? old_layout : new_layout;
    const int64_t confirmed = model.steps + kill_after(30 + 7 * round, step, (void *)layout);
    OK(hf_run(space, 0, settle, &found));
    CHECK(found.steps == confirmed || found.steps == confirmed + 1);
    for (; model.steps < found.steps; ++model.steps) {
      new_truck truck = model.trucks[drawn(model.steps, 0)];
      ++truck.miles;
      if (layout == new_layout) truck.fuel += model.steps;
      model.trucks[drawn(model.steps, 1)] = truck;
    }
    CHECK(memcmp(&found, &model, sizeof model) == 0);
    ++model.steps;
  }
}

MAIN(CASE(old_and_new_builds_that_are_killed_agree_with_a_model))
