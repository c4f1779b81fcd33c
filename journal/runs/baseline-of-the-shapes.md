# The baseline of the shapes

## The generator
