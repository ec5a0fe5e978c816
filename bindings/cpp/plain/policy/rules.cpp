#include "rules.hpp"

namespace holdfast::policy {

Precaution precaution_for(const MachineIntrinsic &intrinsic) {
  if (intrinsic.only_reads) return intrinsic.takes_pointer ? Precaution::declare_unseen_read : Precaution::none;
  if (intrinsic.name.find("scatter") != std::string::npos) return Precaution::refuse;
  if (intrinsic.takes_pointer) return Precaution::require_private_pointers;
  const bool sets_machine_state = intrinsic.takes_arguments && !intrinsic.returns_value;
  return sets_machine_state ? Precaution::refuse : Precaution::none;
}

// Harmless is a pure function of registers, or a barrier.
Precaution precaution_for(const Assembly &assembly) {
  if (assembly.touches_memory || (assembly.has_effects && !assembly.is_empty)) return Precaution::refuse;
  return assembly.reads_global ? Precaution::declare_unseen_read : Precaution::none;
}

std::string objection_to(const Options &options) {
  const std::string mixing = "plain pointers do not mix with ";
  if (!options.is_x86_64) return "plain pointers need x86-64";
  if (options.sanitizes_addresses_or_threads) return mixing + "the address and thread sanitizers";
  if (options.splits_stacks) return mixing + "-fsplit-stack";
  if (!options.locks_statics) return mixing + "-fno-threadsafe-statics";
  if (options.has_transactional_memory) return mixing + "-fgnu-tm";
  return "";
}

std::string objection_to(const PureObject &function) {
  const auto since = [&](const char *reason) {
    return std::string(function.is_constructor ? "this constructor" : "this destructor") + " cannot be pure, since " + reason +
           "; let it call a pure function";
  };
  // Only the whole object knows where those lie.
  if (function.has_virtual_base) return since("its class has a virtual base");
  if (function.copies_members) return since("the compiler copies or moves its members, which must be undone");
  if (!function.has_harmless_parts) return since("it also runs that of a base or a member, which must be undone");
  return "";
}

}  // namespace holdfast::policy
