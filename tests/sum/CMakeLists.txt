lc_test(sum SOURCES cost_model_test.cpp elementwise_test.cpp exact_sum_test.cpp float_formats_test.cpp
                    one_pass_test.cpp packing_test.cpp term_sum_test.cpp wire_form_test.cpp
        LINKS lc_kernel_costs lc_sum lc_test_support lc_workload)
