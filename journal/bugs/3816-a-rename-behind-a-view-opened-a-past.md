# 3816. A rename behind a view opened a past

- **Found by** the tester of the fixes to access, a model.
- **Shown:** as bug 3814, however the commits were cut, once the protected table was renamed again.
- **Cause and fix:** those of bug 3814. With a table in the view's stead, the fix of bug 3700 applies.
- **Test:** in tests/integration/access/test_exchanged_names.py.
