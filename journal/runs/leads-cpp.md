# What became of the testers' leads in C++

Models that tested 0.2.0 left these suspicions without a case. Their leads on the library, Python and `holdfast run` name nothing else in C++.

| lead | result | shown by |
|---|---|---|
| An inner section moves a `unique_ptr` out of the space and throws, and a dangling pointer is committed. | [Fixed](../bugs/owner-moved-out.md). | `containers::inner_sections_and_exceptions_keep_each_block_with_one_owner` |
| `merge` of an empty local list into the space aborts. | Fixed. | the case `odd_operands` of `containers::algorithms_and_assignments_do_what_they_do_on_standard_containers` |
| A deep call overflows an executor's stack. | Fixed. | `calls::a_call_runs_in_its_callers_locale_and_time_zone_and_with_as_much_stack` |
| Clang reads ahead through a reference into the space. | Reproduced, and [fixed](../bugs/clang-reads-ahead.md). | `plain::library::what_the_libraries_do_by_the_way_stops_no_section` |
| With Clang, an executor initialises `thread_local` variables for another's call. | Fixed. | `calls::no_executor_initialises_a_thread_local_for_a_block` |
| A layout leaves out a comparison's template arguments in braces, or within a `std::` wrapper. | Fixed. `By<Options{true, 1}>` against `By<Options{false, 1}>`, and `std::not_fn` of two comparisons, were both refused. | a trial with GCC 12 |
| A `snprintf` that fails leaves its buffer as it was. | Ruled out: C leaves the buffer's contents open after a failure. | |
| A `__float128` has the layout of a `long double`. | Fixed, but for roots that 0.2.0 stored. | the layouts' tests |
| Shared libraries, `dlopen` and a program's own allocator were not run. | They have tests. A later tester found [derived-unseen](../bugs/derived-unseen.md) in a plugin. | `plain::across_files_and_libraries`, `plain::with_an_allocator_of_its_own` |
| GCC 13 and 15, Clang after 16, and containers stored by GCC 14 or 15 were not run. | Not run here either. `make test` uses the machine's compilers. | |
