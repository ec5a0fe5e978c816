// Where the plugin hooks into GCC.
#include "pass.hpp"

#include <context.h>
#include <diagnostic.h>
#include <plugin-version.h>
#include <plugin.h>
#include <rtl.h>
#include <memmodel.h>
#include <emit-rtl.h>
#include <target.h>
#include <tree-pass.h>

int plugin_is_GPL_compatible;

namespace holdfast::pass {
namespace {

const pass_data description = {GIMPLE_PASS, "holdfast", OPTGROUP_NONE, TV_NONE, PROP_ssa | PROP_cfg, 0, 0, 0, 0};

struct InstrumentTwins : gimple_opt_pass {
  InstrumentTwins() : gimple_opt_pass(description, g) {}
  bool gate(function *body) override { return is_twin(body->decl); }
  unsigned execute(function *body) override {
    instrument(body);
    report_on(body);
    return 0;
  }
};

void register_attributes(void *, void *) {
  static const attribute_spec pure = {pure_attribute, 0, 0, true, false, false, false, nullptr, nullptr};
  register_attribute(&pure);
}

// A thunk adjusts `this` for a virtual call. One that is written straight in assembly has no body to copy, and
// would jump to the original. Only a variadic thunk must be of that kind.
decltype(targetm.asm_out.can_output_mi_thunk) target_can_output_thunk;
bool can_output_thunk(const_tree thunk, HOST_WIDE_INT delta, HOST_WIDE_INT vcall_offset, const_tree target) {
  return stdarg_p(TREE_TYPE(thunk)) && target_can_output_thunk(thunk, delta, vcall_offset, target);
}

// A function that is only `__builtin_unreachable()` has no code, and so the address of the next. Twins go by addresses.
decltype(targetm.asm_out.function_epilogue) target_end_code;
void end_code(FILE *assembly) {
  const rtx_insn *instruction = get_insns();
  while (instruction && !JUMP_P(instruction) && !CALL_P(instruction)) instruction = NEXT_INSN(instruction);
  if (!instruction) fputs("\tud2\n", assembly);
  target_end_code(assembly);
}

void start_unit(void *, void *) {
  policy::Options options{};
  options.is_x86_64 = TARGET_64BIT && POINTER_SIZE == 64;
  options.sanitizes_addresses_or_threads = flag_sanitize & (SANITIZE_ADDRESS | SANITIZE_THREAD);
  options.splits_stacks = flag_split_stack > 0;
  options.locks_statics = flag_threadsafe_statics;
  options.has_transactional_memory = flag_tm;
  stop_build(NULL_TREE, policy::objection_to(options));
}

// The "comdats" pass moves a static function or table into the group of the one inline function that uses it. The
// linker may then discard that group, though a twin outside it still needs the table.
void override_gate(void *runs, void *) {
  if (current_pass && current_pass->name && strcmp(current_pass->name, "comdats") == 0) *static_cast<bool *>(runs) = false;
}

bool &inhibits_warnings() {
#if GCCPLUGIN_VERSION_MAJOR >= 14
  return global_dc->m_inhibit_warnings;
#else
  return global_dc->dc_inhibit_warnings;
#endif
}

bool were_warnings_inhibited;

void start_function(void *, void *) {
  were_warnings_inhibited = inhibits_warnings();
  if (is_twin(current_function_decl)) {
    // The original has had them all.
    inhibits_warnings() = true;
  } else {
    require_exempted(current_function_decl);
    make_twin(current_function_decl);
  }
}

void end_function(void *, void *) { inhibits_warnings() = were_warnings_inhibited; }

void finish_unit(void *, void *) {
  write_twin_table();
  if (!inhibits_warnings()) policy::print_report();
}

// GCC's own check also compares the paths that it was configured with, which a package manager may rewrite in the headers.
bool was_built_for(const plugin_gcc_version &version) {
  return strcmp(version.basever, gcc_version.basever) == 0 && strcmp(version.datestamp, gcc_version.datestamp) == 0;
}

}  // namespace

void stop_build(tree function, const std::string &objection) {
  if (!objection.empty()) error_at(function ? DECL_SOURCE_LOCATION(function) : UNKNOWN_LOCATION, "holdfast: %s", objection.c_str());
}

}  // namespace holdfast::pass

int plugin_init(plugin_name_args *plugin, plugin_gcc_version *version) {
  using namespace holdfast::pass;
  if (!was_built_for(*version)) {
    error("holdfast: %s was built for another GCC (%s); install Holdfast again with GXX set to this one",
          plugin->full_name, gcc_version.basever);
    return 1;
  }
  target_can_output_thunk = targetm.asm_out.can_output_mi_thunk;
  targetm.asm_out.can_output_mi_thunk = can_output_thunk;
  target_end_code = targetm.asm_out.function_epilogue;
  targetm.asm_out.function_epilogue = end_code;

  const char *const name = plugin->base_name;
  register_pass_info last{new InstrumentTwins, "optimized", 1, PASS_POS_INSERT_AFTER};
  register_callback(name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &last);
  register_callback(name, PLUGIN_ATTRIBUTES, register_attributes, nullptr);
  register_callback(name, PLUGIN_START_UNIT, start_unit, nullptr);
  register_callback(name, PLUGIN_OVERRIDE_GATE, override_gate, nullptr);
  register_callback(name, PLUGIN_ALL_IPA_PASSES_START, [](void *, void *) { exempt_functions(); }, nullptr);
  register_callback(name, PLUGIN_ALL_PASSES_START, start_function, nullptr);
  register_callback(name, PLUGIN_ALL_PASSES_END, end_function, nullptr);
  register_callback(name, PLUGIN_FINISH_UNIT, finish_unit, nullptr);
  register_gc_roots(name);
  return 0;
}
