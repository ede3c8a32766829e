# An adoption missed some programs that set a global variable

A model found it in a review. A pattern that had been narrowed to spare `UPDATE ... SET global = 1` missed `SET GLOBAL /* c */ x = 1` and `SET GLOBAL TRANSACTION`.

The adoption now reads a body's tokens, with the code by which the screen finds assignments. `TestWhichProgramsGoRoundTheGuard` shows it. The cost was not measured.
