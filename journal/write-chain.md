# The write's chain
