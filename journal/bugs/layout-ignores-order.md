---
status: fixed
---
# Layouts missed what C++ shows

Covers layout-ignores-order, layout-misses-arguments, layout-unseen-names, compilers-disagree, and the enums and bit-fields of layout-misses-more. Found by models testing the C++ clients and reading the guides.

| how it showed | cause | fix |
|---|---|---|
| A `holdfast::set` opened with its order reversed, and found none of its keys. | Arguments were hashed only for names that begin with `std::`. | They are part of the standard container's description, which Holdfast's own inherit. |
| So did a `std::set`, if the argument was in braces, in `std::not_fn`, or an enclosing class. | The hash left out whatever compilers print differently. | The type is spelt from its mangled name, which the ABI fixes. |
| Clang was refused GCC's `normal_distribution<double>`, and a heap with a lambda. | They print default arguments and lambdas differently. | The same. |
| Fields changed places beside a `volatile` one, or beside a bit-field. | One field with no constant address cost the struct all its names. | Each field's name is found by itself. |
| An enum was renumbered. | It was stored as its integer. | The names of its values from -16 to 255 are stored. |

The old hash is still written, and is compared with roots that have nothing else. So roots of 0.2.0 keep the checks that they had, and 0.2.0 ignores the new keys.

Mending the printed names was the other option. It cannot bring back a default argument that a compiler has left out.

**Cost.** A growing last enumerator such as `count`, and a move between namespaces with capitals, are refused though harmless. [What stays unseen](unseen-layout-change.md).

**Tests.** `every_change_that_cpp_shows_is_refused_whichever_compiler_stored_the_root`, and `every_root_of_release_0_2_0_opens_for_its_own_program`, with the layouts that 0.2.0's headers gave under GCC 12 and Clang 14.
