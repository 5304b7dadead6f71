# The Python index example merged two vertices

- Found by: independent client tester (model).
- How it showed: (`bank`, `account:1`) and (`bank:account`, `1`) replaced each other's words.
- Cause: Its key was `label:key`.
- Fix: It escapes the label.
- Test: `test_search_index_distinguishes_vertices_that_contain_its_separator`.
- Cost: None.
